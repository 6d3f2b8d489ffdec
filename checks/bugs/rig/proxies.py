"""Proxies that stand in for Wi-Fi and cables, with a rate, a delay or a cut."""

import contextlib
import queue
import socket
import threading
import time

from rig import BASE


class FarWifi:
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


class Wifi:
    """Stands between the apps and a gateway, which is told to listen on another port. It has a rate, and can be out of reach."""

    def __init__(self, name, i):
        self.is_up, self.bytes_per_s, self.port, path = (
            True,
            None,
            BASE + 12 + i,
            f"cove/nodes/{name}/node.toml",
        )
        config = open(path).read()
        open(path, "w").write(config.replace(f":{BASE + 3 * i + 1}", f":{self.port}"))
        server = socket.create_server(("127.0.0.1", BASE + 3 * i + 1))
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
        threading.Thread(target=self.accept, args=[server], daemon=True).start()

    def accept(self, server):
        while near := server.accept()[0]:
            far = socket.socket()
            if not self.is_up or far.connect_ex(("127.0.0.1", self.port)):
                near.close(), far.close()
                continue
            for ends in [(near, far), (far, near)]:
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        try:
            while (data := source.recv(8192)) and self.is_up:
                time.sleep(len(data) / self.bytes_per_s if self.bytes_per_s else 0)
                sink.sendall(data)
        except OSError:
            pass
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Cable:
    """Stands in a link. It has a rate, and can be cut in silence."""

    def __init__(self, port, far):
        self.far, self.is_up, self.bytes_per_s, self.bytes = far, True, None, 0
        threading.Thread(
            target=self.accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True
        ).start()

    def accept(self, server):
        while near := server.accept()[0]:
            far = socket.socket()
            if not self.is_up or far.connect_ex(("127.0.0.1", self.far)):
                near.close(), far.close()
                continue
            for ends in [(near, far), (far, near)]:
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        try:
            while data := source.recv(8192):
                time.sleep(len(data) / self.bytes_per_s if self.bytes_per_s else 0)
                if self.is_up:
                    sink.sendall(data)
                    self.bytes += len(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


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


def move_port(name, old, new):
    path = f"cove/nodes/{name}/node.toml"
    text = open(path).read()
    assert f':{old}"' in text
    open(path, "w").write(text.replace(f':{old}"', f':{new}"'))
