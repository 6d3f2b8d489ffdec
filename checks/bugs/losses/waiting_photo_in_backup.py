"""A photo is "waiting", half uploaded, when Ana makes a backup. She then cancels it, and later restores the backup. A backup's waiting messages
go again only if asked, so Ben should not get it. In the control the photo waits because no gateway is in reach."""

import contextlib
import json
import os
import socket
import threading
import time

from rig import BASE, app, finish, gateway, lines, node, page, region, resident, send, until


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


region(gateway("quay", 0))
wifi = Wifi("quay", 0)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben), app("ben", "add", ana)
node("quay")
phone, _ = page("ana", 0), page("ben", 1)
assert send("ana", "ben", "Hello")
wifi.bytes_per_s, wifi.is_up = 50_000, not os.environ.get("CONTROL")
open("private.jpg", "wb").write(os.urandom(3_000_000))
app("ana", "send", "--to", "ben", "--file", "private.jpg", "--until", "waiting")
time.sleep(2)


def photo(who, other):
    return [m for m in lines(who, "list", other) if "private.jpg" in json.dumps(m)]


app("ana", "backup", "ana.backup", input="correct horse battery\n")
assert photo("ana", "ben")[0]["state"] == "waiting"
app("ana", "cancel", photo("ana", "ben")[0]["id"])
phone.terminate(), phone.wait()
wifi.is_up = False
time.sleep(3)
wifi.bytes_per_s, wifi.is_up = None, True
assert send("ben", "ana", "Nothing came", "saved", 60) and not until(lambda: photo("ben", "ana"), 10)
app("spare", "restore", "ana.backup", input="correct horse battery\n")
page("spare", 2)
is_shown = until(lambda: photo("ben", "ana"), 40)
finish(
    not is_shown,
    "the photo stays back until Ana asks",
    f"Ben has it: {bool(is_shown)}; the restored app says {[m['state'] for m in photo('spare', 'ben')]}",
)
