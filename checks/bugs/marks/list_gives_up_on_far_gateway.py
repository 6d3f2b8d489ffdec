"""Ben reaches his gateway over a link with 0.7 s of delay each way, on which `follow` gets its mail. A text waits for him, and his app is closed.
`list` must collect it, or else not exit with 0. (CONTROL: the delay is 0.1 s.)"""

import os
import queue
import socket
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, region, resident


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


region(gateway("quay", 0))
wifi = Wifi()
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben), app("ben", "add", ana)
node("quay")
app("ana", "send", "--to", "ben", "The road is closed")
wifi.delay_s = 0.1 if os.environ.get("CONTROL") else 0.7
runs = [app("ben", "list", "ana", must=False) for _ in range(4)]
followed = lines("ben", "follow", "--after", 0, "--count", 1, "--timeout-s", 60)
assert followed, "the link must work"
finish(
    runs[0].returncode != 0 or "road" in runs[0].stdout,
    "`list` prints the text, or fails",
    f"four runs give {[(it.returncode, it.stdout[:20], it.stderr) for it in runs]}, and `follow` then prints the text",
)
