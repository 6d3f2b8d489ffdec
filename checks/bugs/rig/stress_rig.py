"""A quick way into a running app, a cable with a rate and a delay, and a bundle node that heeds refusals."""

import contextlib
import json
import os
import queue
import re
import socket
import struct
import subprocess
import threading
import time
import types

from proxies import throttle
from relay import Relay
from rig import BASE, CHILDREN, spawn, until

COMPLETED, RETRANSMIT = 1, 3


class OpenApp:
    """Runs an app's page, and speaks to it through `app.sock`."""

    def __init__(self, who, **options):
        self.who, self.child = who, spawn(who, "app", "--folder", who, **options)
        self.socket = socket.socket(socket.AF_UNIX)
        assert until(lambda: not self.socket.connect_ex(f"{who}/app.sock"), 30)
        self.answers, self.status = queue.Queue(), {}
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        with contextlib.suppress(OSError):
            for line in self.socket.makefile():
                if "status" in (said := json.loads(line)):
                    self.status = said["status"]
                else:
                    self.answers.put(said)

    def ask(self, **command):
        self.socket.sendall(json.dumps(command).encode() + b"\n")
        return self.answers.get(timeout=120)

    def write(self, to, text):
        return self.ask(
            do="send", contact=to, label=int.from_bytes(os.urandom(4), "big"), content={"text": text}
        )

    def tell(self, to, text):
        """As `write`, but it waits for no answer."""
        command = {
            "do": "send",
            "contact": to,
            "label": int.from_bytes(os.urandom(4), "big"),
            "content": {"text": text},
        }
        with contextlib.suppress(OSError):
            self.socket.sendall(json.dumps(command).encode() + b"\n")


class Line:
    """Stands in the link `name`, which the node `a` dials at the gateway numbered `b`. A cut loses nothing, as under TCP."""

    def __init__(self, a, name, b, port, bps=None, delay_s=0.0):
        self.far, self.bps, self.delay_s, self.is_up, self.bytes, self.ends = (
            BASE + 3 * b,
            bps,
            delay_s,
            [True, True],
            [0, 0],
            [],
        )
        path = f"cove/nodes/{a}/node.toml"
        text, old = open(path).read(), f'{name} = "127.0.0.1:{self.far}"'
        assert old in text, text
        open(path, "w").write(text.replace(old, f'{name} = "127.0.0.1:{port}"'))
        threading.Thread(
            target=self.accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True
        ).start()

    def set(self, is_up):
        self.is_up = [is_up, is_up]

    def reset(self):
        ends, self.ends = self.ends, []
        for end in ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept(self, server):
        while near := server.accept()[0]:
            far = socket.socket()
            if not all(self.is_up) or far.connect_ex(("127.0.0.1", self.far)):
                near.close(), far.close()
                continue
            self.ends = self.ends[-20:] + [near, far]
            for way, (source, sink) in enumerate([(near, far), (far, near)]):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                pipe = queue.Queue()
                threading.Thread(target=self.read, args=[way, source, sink, pipe], daemon=True).start()
                threading.Thread(target=self.pour, args=[way, sink, pipe], daemon=True).start()

    def read(self, way, source, sink, pipe):
        free_at = 0
        with contextlib.suppress(OSError):
            while data := source.recv(max(1400, min(65536, (self.bps or 10**9) // 800))):
                free_at = max(free_at, time.monotonic()) + (8 * len(data) / self.bps if self.bps else 0)
                pipe.put((free_at + self.delay_s, data))
        pipe.put((0, b""))
        if not all(self.is_up):
            with contextlib.suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

    def pour(self, way, sink, pipe):
        with contextlib.suppress(OSError):
            while (item := pipe.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                while not self.is_up[way]:
                    time.sleep(0.05)
                sink.sendall(item[1])
                self.bytes[way] += len(item[1])
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Hardy:
    """A bundle node that takes XFER_REFUSE as hardy-tcpclv4 0.4.0 does, in `Session::forward_to_peer`. It sends one bundle at a time. On
    "Retransmit" it sends that again. On any other refusal it ends the session, and keeps the bundle for the next.
    If the variable HARDY names a program that runs the real one on the address that it is given, that is used."""

    def __init__(self, port, host="127.0.0.1"):
        self.port, self.queues = port, {}
        if real := os.environ.get("HARDY"):
            CHILDREN.append(subprocess.Popen([real, f"{host}:{port}"]))
        else:
            threading.Thread(
                target=self.accept, args=[socket.create_server((host, port))], daemon=True
            ).start()

    def stand_in(self, a, b, bps):
        """Each end reaches it at so many bits a second. Returns a list of the sizes that pass."""
        Relay.stand_in(types.SimpleNamespace(port=self.port + 1), a, b)
        return throttle(self.port + 1, self.port, bps)

    def accept(self, server):
        while True:
            threading.Thread(target=self.serve, args=[server.accept()[0]], daemon=True).start()

    def serve(self, peer):
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        lock, read, answers, has_ended = (
            threading.Lock(),
            peer.makefile("rb").read,
            queue.Queue(),
            threading.Event(),
        )

        def number(width):
            return struct.unpack(">Q", bytes(8 - width) + read(width))[0]

        def write(data):
            with lock:
                peer.sendall(data)

        def pour(waiting):
            with contextlib.suppress(OSError):
                for transfer in range(1 << 60):
                    for n in range(1 << 60):
                        if waiting or has_ended.wait(0.01):
                            break
                        write(b"\4" * (n % 50 == 0))
                    if has_ended.is_set():
                        break
                    bundle = waiting[0]
                    for at in range(0, len(bundle), 16384):
                        part, flags = bundle[at : at + 16384], 2 * (at == 0) + (at + 16384 >= len(bundle))
                        write(
                            struct.pack(">BBQ", 1, flags, transfer)
                            + bytes(4 * (at == 0))
                            + struct.pack(">Q", len(part))
                            + part
                        )
                    if (answer := answers.get()) == COMPLETED:
                        waiting[:1] = [it for it in waiting[:1] if it is not bundle]
                    elif answer != RETRANSMIT:
                        write(b"\5\0\5")
                        break
                peer.shutdown(socket.SHUT_RDWR)

        with contextlib.suppress(OSError, struct.error, TypeError):
            read(6), write(b"dtn!\4\0"), read(19)
            name = int(re.search(rb"\d+", read(number(2)))[0])
            read(number(4)), write(struct.pack(">BHQQH", 7, 1, 16384, 1 << 30, 9) + b"ipn:999.0" + bytes(4))
            threading.Thread(target=pour, args=[self.queues.setdefault(name, [])], daemon=True).start()
            while (kind := number(1)) <= 4:
                if kind == 1:
                    flags, transfer = number(1), number(8)
                    if flags & 2:
                        bundle = bytearray(read(number(4))[:0])
                    bundle += read(number(8))
                    if flags & 1:
                        self.queues.setdefault(bundle[8], []).append(bytes(bundle))
                    write(struct.pack(">BBQQ", 2, flags, transfer, len(bundle)))
                elif kind == 2 and read(17)[0] & 1:
                    answers.put(COMPLETED)
                elif kind == 3:
                    answers.put(read(9)[0])
        has_ended.set(), answers.put(None)


def keep_apart(gateways):
    """Returns, for each gateway, the options with which an app can reach no other, as on separate shores. Needs root and nft."""
    rules = "".join(
        f"meta skgid {7000 + shore} tcp dport {BASE + 3 * other + 1} reject with tcp reset\n"
        for shore in range(gateways)
        for other in range(gateways)
        if other != shore
    )
    table = f"table ip shores {{\nchain c {{\ntype filter hook output priority 0\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    return [{"group": 7000 + shore} for shore in range(gateways)]
