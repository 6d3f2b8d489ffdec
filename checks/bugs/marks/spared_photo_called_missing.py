"""Ana closes her app while a photo is going up. Four days later she opens it, the photo goes with a whole lifetime, and a text overtakes it.
Ben must see its place as pending, not as missing. Needs libfaketime. (CONTROL: one day passes.)"""

import os
import queue
import socket
import threading
import time

from rig import (
    BASE,
    app,
    finish,
    gateway,
    lines,
    node,
    page,
    region,
    resident,
    send,
    spawn,
    until,
    wrong_clock,
)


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
wifi = Wifi(bytes_per_s=100_000)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben), app("ben", "add", ana)
quay = node("quay")
assert send("ana", "ben", "Hello", "saved") and lines("ben", "list", "ana")
open("photo.jpg", "wb").write(os.urandom(1_500_000))
assert app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--timeout-s", 3, must=False).returncode == 6
quay.kill(), quay.wait()
env = wrong_clock("+1d" if os.environ.get("CONTROL") else "+4d")
spawn("quay", "node", "cove/nodes/quay/node.toml", env=env), page("ana", 0, env=env), page("ben", 1, env=env)
assert send("ana", "ben", "Here is the roof")
time.sleep(2)
early, photo = [m["state"] for m in lines("ben", "list", "ana")][1], lines("ana", "list", "ben")[1]["state"]
came = until(lambda: lines("ben", "list", "ana")[1]["file"], 60)
finish(
    early != "missing" or not came,
    "a photo that is on its way is pending",
    f"Ben's line said {early} while Ana's said {photo}, and the photo {'then came' if came else 'never came'}",
)
