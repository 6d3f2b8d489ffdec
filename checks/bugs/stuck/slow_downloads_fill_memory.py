"""Sixteen residents of a shelter each have a video of 8 MB waiting, and share a Wi-Fi of 1 Mbit/s. The gateway's memory must stay within
its 64 MiB, and not grow by a video every 30 s. (CONTROL: the Wi-Fi has 20 Mbit/s.)"""

import contextlib
import os
import socket
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, node_status, page, region, resident, until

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


region(gateway("quay", 0, storage_mib=2048))
resident("ana", "quay")
cards = [resident(f"r{n}", "quay") for n in range(16)]
edit("quay", BASE + 1, BASE + 14)
quay, wifi = node("quay"), Narrow(BASE + 1, BASE + 14, 10**10)
assert until(lambda: node_status(0), 10)
ana = page("ana", 0)
open("video.bin", "wb").write(os.urandom(8_000_000))
for card in cards:
    app("ana", "send", "--to", card, "--file", "video.bin")
ana.kill(), quay.terminate(), quay.wait()
quay, wifi.bps = node("quay"), 20_000_000 if CONTROL else 1_000_000
assert until(lambda: node_status(0), 20)
for n in range(16):
    page(f"r{n}", 1 + n)


def memory():
    return int(open(f"/proc/{quay.pid}/status").read().split("RssAnon:")[1].split()[0]) // 1024


seen = []


def collected():
    return sum(bool(lines(f"r{n}", "list")) for n in range(16))


while len(seen) < 12 and collected() < 16:
    time.sleep(30), seen.append(memory())
finish(
    max(seen) <= 64, "at most 64 MiB of memory", f"MiB every 30 s: {seen}; videos collected: {collected()}"
)
