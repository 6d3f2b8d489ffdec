"""Ana's gateway, quay, is cut off. Another, hall, is in her reach and has a staffed desk. She has queued three photos on a Wi-Fi of 50 KB/s, and then
calls. Her app won't leave quay until they have all gone up, so the call waits for them. Right: it is shown within 90 s. (CONTROL: no photos.)"""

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
    harbor,
    lines,
    link,
    node,
    node_status,
    page,
    region,
    resident,
    until,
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


# Quay's only neighbour, pier, is dead.
region(
    gateway("quay", 0),
    gateway("pier", 1),
    gateway("hall", 2),
    gateway("hill", 3),
    link("quay", "pier"),
    link("pier", "hall"),
    link("hall", "hill"),
)
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("maria", "--region", "cove/region.plan", "card")
wifi = Wifi(bytes_per_s=50_000)
resident("ana", "quay"), app("ana", "add", resident("ben", "hill"))
node("quay"), node("hall"), node("hill")
pier = node("pier")
assert until(lambda: (node_status(0) or {"node": {}})["node"].get("reachable_nodes") == 4, 60)
page("maria", 0), page("ana", 1)
assert until(lambda: lines("ana", "status")[0]["gateway"] == "quay", 60)
for _ in range(0 if os.environ.get("CONTROL") else 3):
    open("photo.jpg", "wb").write(os.urandom(2_500_000))
    app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--until", "waiting")
pier.kill(), pier.wait()
time.sleep(3)
start = time.monotonic()
app("ana", "call", "--until", "waiting", "The water is in the house")
calls = until(lambda: lines("maria", "calls"), 220)
waited = time.monotonic() - start
finish(
    calls and waited < 90,
    "the desk has the call within 90 s",
    f"it has {len(calls)} after {waited:.0f} s, when her photos were {[m['state'] for m in lines('ana', 'list', 'ben')]}",
)
