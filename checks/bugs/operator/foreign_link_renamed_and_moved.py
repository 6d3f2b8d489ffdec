"""Two gateways are joined through another make of bundle node. The operator tidies the list of links, so that this one has a new name and a new place, signs with
--renumber and publishes. The link must come up again. In the control it keeps its name."""

import os
import re
import shutil
import socket
import struct
import threading
import time

from rig import BASE, app, finish, gateway, harbor, link, node, node_status, region, resident, until

CONTROL = os.environ.get("CONTROL") == "1"


class Relay:
    """The least of a BPv7 node over TCPCLv4. It acknowledges each segment, keeps each bundle until `ipn:N.0` has a session, and loses none."""

    def __init__(self, port, transfer_mru=1 << 30):
        self.port, self.transfer_mru, self.queues, self.sizes = port, transfer_mru, {}, []
        threading.Thread(
            target=self.accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True
        ).start()

    def accept(self, server):
        while True:
            threading.Thread(target=self.serve, args=[server.accept()[0]], daemon=True).start()

    def serve(self, peer):
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        lock, read = threading.Lock(), peer.makefile("rb").read

        def number(width):
            return struct.unpack(">Q", bytes(8 - width) + read(width))[0]

        def write(data):
            with lock:
                peer.sendall(data)

        def pour(waiting):
            try:
                for transfer in range(1 << 60):
                    while not waiting:
                        time.sleep(0.02), write(b"\4")
                    bundle = waiting[0]
                    for at in range(0, len(bundle), 16384):
                        part, flags = bundle[at : at + 16384], 2 * (at == 0) + (at + 16384 >= len(bundle))
                        write(
                            struct.pack(">BBQ", 1, flags, transfer)
                            + bytes(4 * (at == 0))
                            + struct.pack(">Q", len(part))
                            + part
                        )
                    waiting.pop(0)
            except OSError:
                pass

        try:
            read(6), write(b"dtn!\4\0"), read(19)
            name = int(re.search(rb"\d+", read(number(2)))[0])
            (
                read(number(4)),
                write(struct.pack(">BHQQH", 7, 1, 16384, self.transfer_mru, 9) + b"ipn:999.0" + bytes(4)),
            )
            threading.Thread(target=pour, args=[self.queues.setdefault(name, [])], daemon=True).start()
            while (kind := number(1)) <= 4:
                if kind == 1:
                    flags, transfer = number(1), number(8)
                    if flags & 2:
                        bundle = bytearray(read(number(4))[:0])
                    bundle += read(number(8))
                    if flags & 1:
                        self.sizes.append((time.monotonic(), name, len(bundle)))
                        self.queues.setdefault(bundle[8], []).append(bytes(bundle))
                    write(struct.pack(">BBQQ", 2, flags, transfer, len(bundle)))
                read({2: 17, 3: 9}.get(kind, 0))
        except (OSError, struct.error, TypeError):
            pass

    def stand_in(self, a, b):
        for name in a, b:
            path = f"cove/nodes/{name}/node.toml"
            text = re.sub(rf'(?m)^("?{a}-{b}"? = .*|foreign = .*)\n', "", open(path).read())
            text += "" if "[dial]" in text else "\n[dial]\n"
            open(path, "w").write(
                f'foreign = ["{a}-{b}"]\n'
                + text.replace("[dial]\n", f'[dial]\n{a}-{b} = "127.0.0.1:{self.port}"\n')
            )


def runs_newest(name):
    return (
        open(f"sites/nodes/{name}/data/spare/region.plan", "rb").read()
        == open("cove/region.plan", "rb").read()
    )


def is_up():
    return node_status(0)["node"]["links"][0]["up"]


nodes = gateway("quay", 0) + gateway("isle", 1) + gateway("hall", 2)
foreign, other = link("quay", "isle"), link("hall", "isle")
region(nodes, foreign, other)
Relay(BASE + 13).stand_in("quay", "isle")
shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "quay"), node("quay", "sites"), node("isle", "sites")
assert until(lambda: node_status(0) and node_status(1) and is_up(), 30)
open("cove.toml", "w").write(
    'name = "cove"\n' + nodes + other + (foreign if CONTROL else foreign.replace("quay-isle", "satellite"))
)
harbor("region", "sign", "cove.toml", "cove", "--renumber")
app("operator", "--region", "cove/region.plan", "publish")
assert until(lambda: runs_newest("quay") and runs_newest("isle"), 90)
time.sleep(10)
finish(
    until(is_up, 45),
    "the link is up",
    f"up: {is_up()}; the nodes list {[node_status(i)['problems'] for i in range(2)]}",
)
