"""Ana cancels a text while the gateway's "saved" is on its way to her. The text must end as cancelled, or be delivered.
It must not stand as Saved for good, with no node holding it. (CONTROL: she cancels after "saved" has come.)"""

import json
import os
import queue
import socket
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, page, region, resident, spawn, until, wrong_clock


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
quay = node("quay")
first = page("ana", 0)
assert until(lambda: app("ana", "status", must=False).returncode == 0, 10)
wifi.delay_s = 0.5
sent = json.loads(app("ana", "send", "--to", "ben", "--until", "waiting", "Meet at the school").stdout)
time.sleep(4 if os.environ.get("CONTROL") else 1.4)
answer = json.loads(app("ana", "cancel", sent["id"]).stdout)["state"]
time.sleep(4)
wifi.delay_s = 0
soon = lines("ana", "list", "ben")[0]["state"]
again = json.loads(app("ana", "cancel", sent["id"]).stdout)["state"]
other = page("ben", 1)
time.sleep(15)
shown = len(lines("ben", "list", "ana"))
# Four days pass for everyone, with everything switched off.
for child in [quay, first, other]:
    child.kill(), child.wait()
env = wrong_clock("+4d")
spawn("quay", "node", "cove/nodes/quay/node.toml", env=env), page("ana", 2, env=env), page("ben", 3, env=env)
assert until(lambda: app("ana", "status", must=False).returncode == 0, 15)
time.sleep(5)
late = lines("ana", "list", "ben")[0]["state"]
finish(
    late in ["cancelled", "delivered", "expired"] and again != "saved",
    "it stays cancelled, or is delivered",
    f"`cancel` answered {answer}; 4 s later it is {soon}; a second `cancel` answers {again}; Ben has {shown} lines; after four days it is {late}",
)
