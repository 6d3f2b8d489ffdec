"""An isle has a satellite link of 32 kbit/s, which is up for 10 s of each 30 s, as planned. On the mainland 600 residents are staying away from home.
Sixty texts for the isle take half of one call, and should cross within four. Needs unshare, ip and nft.
(CONTROL: the 600 have attached at their own home.)"""

import os
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from line import keep_apps_where_they_are
from nodes import node, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until


class Satellite:
    """Carries 4,000 bytes a second each way during a call, and falls silent between calls."""

    def __init__(self, port, far):
        self.far, self.is_aloft, self.bytes = far, False, 0
        threading.Thread(
            target=self.accept, args=[socket.create_server(("127.0.0.1", port))], daemon=True
        ).start()

    def is_up(self):
        return self.is_aloft and time.time() % 30 < 10

    def accept(self, server):
        while near := server.accept()[0]:
            far = socket.socket()
            if not self.is_up() or far.connect_ex(("127.0.0.1", self.far)):
                near.close(), far.close()
                continue
            for ends in [(near, far), (far, near)]:
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        try:
            while data := source.recv(400):
                time.sleep(len(data) / 4000)
                if self.is_up():
                    sink.sendall(data)
                    self.bytes += len(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


satellite = Satellite(BASE + 3, BASE + 13)
window = (
    link("quay", "isle").replace("wifi", "satellite").replace("10_000_000", "32_000")
    + "every_s = 30\nfor_s = 10\n"
)
region(
    gateway("quay", 0),
    gateway("isle", 1, listen=f"127.0.0.1:{BASE + 13}"),
    gateway("hill", 2, apps=None),
    link("quay", "hill"),
    window,
)
ana, ben = resident("ana", "quay"), resident("ben", "isle")
node("quay"), node("hill")
assert until(lambda: node_status(0), 30)


def attach(n):
    app(
        who := f"r{n}",
        "--region",
        "cove/region.plan",
        "init",
        who,
        "quay" if CONTROL else "hill",
    )
    assert lines(who, "status")[0]["gateway"] == "quay"
    shutil.rmtree(who)


with ThreadPoolExecutor(6) as pool:
    list(pool.map(attach, range(600)))
node("isle"), page("ana", 0)
assert until(lambda: node_status(1), 30)
page("ben", 1)
assert until(lambda: node_status(1)["node"]["attached_apps"] == 1, 30)
keep_apps_where_they_are(0, 1)
for n in range(60):
    assert send("ana", ben, f"{n} " + os.urandom(150).hex(), "saved")
until(lambda: 20 < time.time() % 30 < 28, 31)
satellite.is_aloft, shown = True, []
for call in range(4):
    time.sleep(30)
    shown.append(sum(line["state"] == "received" for line in lines("ben", "list", ana)))
    if shown[-1] == 60:
        break
finish(
    shown[-1] == 60,
    "all 60 texts are shown within four calls",
    f"{shown} were shown after each call, and the link carried {satellite.bytes} bytes",
)
