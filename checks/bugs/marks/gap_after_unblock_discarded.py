"""Ana blocks Ben and unblocks him, and he writes nothing meanwhile. Later he sends a photo and a text, which overtakes it.
The photo's place must be pending, not said to be thrown away. (CONTROL: she never blocks him.)"""

import os
import queue
import socket
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, page, region, resident, send, until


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
node("quay"), page("ana", 0), page("ben", 1)
assert send("ben", "ana", "Hello")
for level in [] if os.environ.get("CONTROL") else ["blocked", "accepted"]:
    app("ana", "trust", "ben", level)
time.sleep(10)
open("photo.jpg", "wb").write(os.urandom(500_000))
app("ben", "send", "--to", "ana", "--until", "waiting", "--file", "photo.jpg")
assert send("ben", "ana", "Here is the roof")
early = lines("ana", "list", "ben")[1]["state"]
came = until(lambda: lines("ana", "list", "ben")[1]["file"], 60)
finish(
    early == "pending",
    "the photo's line is pending",
    f"it said {early}, and the photo {'then came' if came else 'never came'}",
)
