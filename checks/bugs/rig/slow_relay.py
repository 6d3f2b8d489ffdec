"""Another make of bundle node that is slow, and lets bundles expire."""

import re
import socket
import struct
import threading
import time


def lifetime_s(bundle):
    """It is the 21st item of the CBOR, counted from the primary block's head."""
    at = 1
    for _ in range(21):
        low = bundle[at] & 31
        width = 0 if low < 24 else 1 << low - 24
        value, at = int.from_bytes(bundle[at + 1 : at + 1 + width], "big") if width else low, at + 1 + width
    return value / 1000


class SlowRelay:
    """The least of a BPv7 node over TCPCLv4. It acknowledges each segment, and keeps each bundle until `ipn:N.0` has a session or its lifetime is over.
    It hands a bundle on, in order, `delay_s` after it came. Each connection carries `bps` each way. Nodes in `away` can't reach it."""

    def __init__(self, port, delay_s=0, bps=10**10, transfer_mru=1 << 30):
        self.port, self.delay_s, self.bps, self.transfer_mru = port, delay_s, bps, transfer_mru
        self.queues, self.sizes, self.expired, self.away, self.skipped_s = {}, [], [], set(), 0
        threading.Thread(
            target=self.accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True
        ).start()

    def now(self):
        return time.monotonic() + self.skipped_s

    def accept(self, server):
        while True:
            threading.Thread(target=self.serve, args=[server.accept()[0]], daemon=True).start()

    def serve(self, peer):
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        lock, take = threading.Lock(), peer.makefile("rb").read

        def read(size):
            return (take(size), time.sleep(8 * size / self.bps))[0]

        def number(width):
            return struct.unpack(">Q", bytes(8 - width) + read(width))[0]

        def write(data):
            with lock:
                for at in range(0, len(data), 1000):
                    time.sleep(8 * len(data[at : at + 1000]) / self.bps), peer.sendall(data[at : at + 1000])

        def pour(waiting):
            try:
                for transfer in range(1 << 60):
                    while not waiting or waiting[0][0] + self.delay_s > self.now():
                        time.sleep(0.05), write(b"\4")
                    came, bundle = waiting[0]
                    if self.now() - came > lifetime_s(bundle):
                        self.expired.append(len(waiting.pop(0)[1]))
                        continue
                    for at in range(0, len(bundle), 2048):
                        part, flags = bundle[at : at + 2048], 2 * (at == 0) + (at + 2048 >= len(bundle))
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
            if name not in self.away:
                (
                    read(number(4)),
                    write(struct.pack(">BHQQH", 7, 1, 16384, self.transfer_mru, 9) + b"ipn:999.0" + bytes(4)),
                )
                threading.Thread(target=pour, args=[self.queues.setdefault(name, [])], daemon=True).start()
            while name not in self.away and (kind := number(1)) <= 4:
                if kind == 1:
                    flags, transfer = number(1), number(8)
                    if flags & 2:
                        bundle = bytearray(read(number(4))[:0])
                    bundle += read(number(8))
                    if flags & 1:
                        self.sizes.append((time.monotonic(), name, len(bundle)))
                        self.queues.setdefault(bundle[8], []).append((self.now(), bytes(bundle)))
                    write(struct.pack(">BBQQ", 2, flags, transfer, len(bundle)))
                read({2: 17, 3: 9}.get(kind, 0))
            peer.shutdown(socket.SHUT_RDWR)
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
