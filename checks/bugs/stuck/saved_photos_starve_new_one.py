"""Ana has sent four photos to Ben, whose app is closed, and her gateway has saved them. On a Wi-Fi of 100 KB/s she sends Cy one of 50 KB, and
opens her app three times for 30 s each. Each time it first uploads the four again, so the new one never leaves her device.
Right: it is saved. (CONTROL: Ben has collected his.)"""

import os
import queue
import socket
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, page, region, resident, until


class Wifi:
    """Stands between the apps and the first gateway, which is told to listen on another port. It loses nothing."""

    def __init__(self, delay_s=0.0, bytes_per_s=None):
        self.delay_s, self.bytes_per_s, path = delay_s, bytes_per_s, "cove/nodes/quay/node.toml"
        config = open(path).read()
        assert f":{BASE + 1}" in config
        open(path, "w").write(config.replace(f":{BASE + 1}", f":{BASE + 14}"))
        threading.Thread(
            target=self.accept, args=[socket.create_server(("127.0.0.1", BASE + 1))], daemon=True
        ).start()

    def accept(self, server):
        while near := server.accept()[0]:
            try:
                far = socket.create_connection(("127.0.0.1", BASE + 14))
            except OSError:
                near.close()
                continue
            for source, sink in [(near, far), (far, near)]:
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                pipe = queue.Queue(16)
                threading.Thread(target=self.read, args=[source, pipe], daemon=True).start()
                threading.Thread(target=self.write, args=[sink, pipe], daemon=True).start()

    def read(self, source, pipe):
        data = True
        while data:
            try:
                data = source.recv(16384)
            except OSError:
                data = b""
            pipe.put((time.monotonic() + self.delay_s, data))

    def write(self, sink, pipe):
        try:
            while True:
                due, data = pipe.get()
                time.sleep(
                    max(0, due - time.monotonic()) + (len(data) / self.bytes_per_s if self.bytes_per_s else 0)
                )
                if not data:
                    return sink.shutdown(socket.SHUT_WR)
                sink.sendall(data)
        except OSError:
            pass


region(gateway("quay", 0))
wifi = Wifi()
resident("ana", "quay")
app("ana", "add", resident("ben", "quay")), app("ana", "add", resident("cy", "quay"))
node("quay")
running = page("ana", 0)
for _ in range(4):
    open("photo.jpg", "wb").write(os.urandom(1_200_000))
    app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--timeout-s", 90)
if os.environ.get("CONTROL"):
    page("ben", 1)
    assert until(lambda: all(m["state"] == "delivered" for m in lines("ana", "list", "ben")), 90)
running.kill(), running.wait()
wifi.bytes_per_s = 100_000
open("roof.jpg", "wb").write(os.urandom(50_000))
app("ana", "send", "--to", "cy", "--file", "roof.jpg", "--until", "waiting")


def state():
    return lines("ana", "list", "cy")[0]["state"]


for _ in range(3):
    os.remove("ana.log")
    running = page("ana", 0)
    if is_saved := until(lambda: state() != "waiting", 30):
        break
    running.kill(), running.wait()
finish(is_saved, "half a second's photo is saved in 90 s at a working gateway", f"it is {state()}")
