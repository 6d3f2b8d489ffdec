"""Two gateways have a link through another make of bundle node, and a radio. The far one loses its internet.
An emergency for it must then go by radio. Needs unshare, ip and nft. (CONTROL: the near one loses its internet.)"""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
import re
import socket
import struct
import threading
import time

from rig import (
    BASE,
    Air,
    channel,
    finish,
    gateway,
    lines,
    link,
    modem,
    node,
    node_status,
    page,
    region,
    resident,
    send,
    until,
)

CONTROL = bool(os.environ.get("CONTROL"))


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


def nft(*rules):
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input="table ip t {\nchain c {\ntype filter hook output priority 0\n"
        + "".join(rule + "\n" for rule in rules)
        + "}\n}\n",
    )


air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("quay", 0), radio, gateway("isle", 1), radio, link("quay", "isle"), channel("quay", "isle"))
ana, ben = resident("ana", "quay"), resident("ben", "isle")
near, far = Relay(BASE + 13), Relay(BASE + 14)  # One node, with a port for each side.
far.queues = near.queues
near.stand_in("quay", "isle")
text = open("cove/nodes/isle/node.toml").read()
open("cove/nodes/isle/node.toml", "w").write(text.replace(f':{near.port}"', f':{far.port}"'))
node("quay"), node("isle")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "Can you hear me?") and until(
    lambda: all(node_status(i)["app_connections"] == 1 for i in (0, 1)), 10
)
cut = near.port if CONTROL else far.port
nft(
    f"tcp dport {{ {BASE + 1}, {BASE + 4} }} tcp flags syn reject with tcp reset",
    f"tcp dport {cut} drop",
    f"tcp sport {cut} drop",
)
time.sleep(30)
start, copies = time.monotonic(), len(near.sizes)
assert send("ana", ben, "The roof is off", "saved", 10, "--emergency")
is_shown = until(lambda: time.sleep(1) or len(lines("ben", "list", ana)) == 2, 180)
status = node_status(0)
finish(
    is_shown,
    "the emergency is shown within 180 s",
    f"shown={is_shown} after {time.monotonic() - start:.0f} s; {len(near.sizes) - copies} bundles went to the relay; on the air {status['node']['radio']['air_bytes']}; "
    f"its gateway's problems {[problem['part'] for problem in status['problems']]}",
)
