"""A photo waits for Ben, whose app is closed, on a Wi-Fi of 10 Mbit/s. `harbor app list` says that it first collects waiting mail,
so it must show the photo. (CONTROL: the Wi-Fi has no limit.)"""

import os
import queue
import socket
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, page, region, resident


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
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben), app("ben", "add", ana)
node("quay"), page("ana", 0)
open("photo.jpg", "wb").write(os.urandom(1_500_000))
app("ana", "send", "--to", "ben", "--file", "photo.jpg")
wifi.bytes_per_s = None if os.environ.get("CONTROL") else 1_250_000
runs = []
for _ in range(10):
    done = app("ben", "list", "ana", must=False)
    runs.append((done.returncode, done.stdout.count("photo.jpg")))
    time.sleep(2)
state = lines("ana", "list", "ben")[0]["state"]
finish(
    runs[0] == (0, 1),
    "the first `list` shows the photo, which takes 1.2 s on this Wi-Fi",
    f"{sum(n for _, n in runs)} of 10 runs showed it, with exit codes {sorted({code for code, _ in runs})}; the sender sees {state}",
)
