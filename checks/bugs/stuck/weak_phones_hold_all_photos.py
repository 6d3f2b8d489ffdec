"""Four phones at the edge of the Wi-Fi, with 16 kbit/s each, each send a photo of 900 KB. Ana, who has a good signal, then sends one of 50 KB.
It must be saved within 150 s. (CONTROL: there are three such phones.)"""

import contextlib
import os
import socket
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, node_status, page, region, resident, send, until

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


weak = [f"r{n}" for n in range(3 if CONTROL else 4)]
region(gateway("quay", 0))
ben = resident("ben", "quay")
for who in "ana", *weak:
    resident(who, "quay")
edit("quay", BASE + 1, BASE + 14), node("quay")
assert until(lambda: node_status(0), 20)


class Wifi(Narrow):
    """Each connection has a rate of its own: the one that was set when it began."""

    def pour(self, way, source, sink):
        own = Narrow.__new__(Narrow)
        own.__dict__.update(self.__dict__, free_at=[0, 0])
        own.pour(way, source, sink)


wifi = Wifi(BASE + 1, BASE + 14, 10**8)
page("ana", 0)
assert send("ana", ben, "Hello", "saved")
wifi.bps = 16_000
open("photo.bin", "wb").write(os.urandom(900_000))
for n, who in enumerate(weak):
    page(who, n + 1)
    assert send(who, ben, "Hello", "saved")
    app(who, "send", "--to", ben, "--until", "waiting", "--file", "photo.bin")
time.sleep(3)
open("small.bin", "wb").write(os.urandom(50_000))
start = time.monotonic()
app("ana", "send", "--to", ben, "--until", "waiting", "--file", "small.bin")


def state():
    return lines("ana", "list", ben)[-1]["state"]


until(lambda: time.sleep(2) or state() == "saved", 150)
finish(
    state() == "saved",
    "her photo is saved within 150 s",
    f"it is {state()!r} after {time.monotonic() - start:.0f} s; problems {node_status(0)['problems']}",
)
