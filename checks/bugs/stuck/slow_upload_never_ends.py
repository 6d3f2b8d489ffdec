"""Ana sends a 3 MB file over a steady Wi-Fi of 160 kbit/s, which takes 150 s. It must be saved in the end, or refused.
(CONTROL: the file has 2 MB, which takes 100 s.)"""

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


region(gateway("quay", 0))
resident("ana", "quay")
ben = resident("ben", "quay")
edit("quay", BASE + 1, BASE + 14), node("quay")
wifi = Narrow(BASE + 1, BASE + 14, 160_000)
assert until(lambda: node_status(0), 10)
page("ana", 0)
assert send("ana", ben, "Here it comes", "saved")
open("video.bin", "wb").write(os.urandom(2_000_000 if CONTROL else 3_000_000))
app("ana", "send", "--to", ben, "--until", "waiting", "--file", "video.bin")


def state():
    return lines("ana", "list", ben)[-1]["state"]


is_over = until(lambda: time.sleep(2) or state() in ("saved", "refused"), 420)
finish(
    is_over,
    "within 420 s the file is saved or refused",
    f"it is {state()!r}, after {wifi.bytes[0] / 1e6:.1f} MB went up in {wifi.connections} connections; drops {node_status(0)['node']['drops']}",
)
