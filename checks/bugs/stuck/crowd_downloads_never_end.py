"""A hundred residents of a shelter each have a photo of 100 KB waiting, and share a Wi-Fi of 500 kbit/s, which carries them all in 160 s.
Most must have theirs within 360 s. (CONTROL: ten residents have 1 MB each.)"""

import contextlib
import os
import socket
import threading
import time

from rig import BASE, app, finish, gateway, node, node_status, page, region, resident, spawn, until

CONTROL = bool(os.environ.get("CONTROL"))


class Narrow:
    """A proxy whose connections share so many bits a second in each direction, in packets that take turns. It loses nothing."""

    def __init__(self, port, to, bps):
        self.to, self.bps, self.free_at, self.lock, self.connections, self.bytes = (
            to,
            bps,
            [0, 0],
            threading.Lock(),
            0,
            [0, 0],
        )
        threading.Thread(
            target=self.accept, args=[socket.create_server(("127.0.0.1", port), backlog=1024)], daemon=True
        ).start()

    def accept(self, server):
        while True:
            near, far = server.accept()[0], socket.socket()
            if far.connect_ex(("127.0.0.1", self.to)):
                near.close()
                continue
            self.connections += 1
            for way, (source, sink) in enumerate([(near, far), (far, near)]):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pour, args=[way, source, sink], daemon=True).start()

    def pour(self, way, source, sink):
        try:
            while data := source.recv(1400):
                with self.lock:
                    due = self.free_at[way] = (
                        max(self.free_at[way], time.monotonic() - 0.01) + 8 * len(data) / self.bps
                    )
                    self.bytes[way] += len(data)
                time.sleep(max(0, due - time.monotonic())), sink.sendall(data)
        except OSError:
            pass
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def edit(name, old, new):
    path = f"cove/nodes/{name}/node.toml"
    text = open(path).read()
    assert f':{old}"' in text
    open(path, "w").write(text.replace(f':{old}"', f':{new}"'))


crowd = [f"r{n}" for n in range(10 if CONTROL else 100)]
region(gateway("quay", 0, storage_mib=2048))
resident("ana", "quay")
cards = [resident(who, "quay") for who in crowd]
edit("quay", BASE + 1, BASE + 14), node("quay")
wifi = Narrow(BASE + 1, BASE + 14, 10**10)
assert until(lambda: node_status(0), 10)
ana = page("ana", 0)
open("photo.bin", "wb").write(os.urandom(10_000_000 // len(crowd)))
for card in cards:
    app("ana", "send", "--to", card, "--file", "photo.bin")
ana.kill()
wifi.bps, wifi.bytes, wifi.connections = 500_000, [0, 0], 0
for who in crowd:
    spawn(who, "app", "--folder", who, "follow")
start, served = time.monotonic(), lambda: sum('"received"' in open(who + ".log").read() for who in crowd)
until(lambda: time.sleep(2) or served() >= 0.9 * len(crowd), 360)
finish(
    served() >= 0.9 * len(crowd),
    "nine in ten have their photo within 360 s",
    f"{served()} of {len(crowd)} after {time.monotonic() - start:.0f} s, when {wifi.bytes[1] / 1e6:.1f} MB had come down in {wifi.connections} connections",
)
