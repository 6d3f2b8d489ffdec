"""A photo needs two calls of a scheduled link, and the node at the far end restarts between calls. It never arrives.
Right: it arrives within eight calls."""

import os
import socket
import threading
import time

from apps import app, lines, page, resident
from nodes import node, node_status
from regions import gateway, region
from rig import BASE, CONTROL, finish, stop, until

region(
    gateway("hall", 0),
    gateway("quay", 1),
    '[[link]]\nname = "sky"\na = "hall"\nb = "quay"\ncarrier = "satellite"\nrate_bps = 1_600_000\nevery_s = 25\nfor_s = 12\n',
)
config = open("cove/nodes/hall/node.toml").read()
open("cove/nodes/hall/node.toml", "w").write(config.replace(f":{BASE + 3}", f":{BASE + 10}"))


def is_open():
    return time.time() % 25 < 12


def carry(source, sink):
    try:
        while (data := source.recv(8192)) and is_open():
            sink.sendall(data), time.sleep(len(data) / 200_000)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass
    source.close()


def sky(server):
    while True:
        near = server.accept()[0]
        try:
            assert is_open()
            far = socket.create_connection(("127.0.0.1", BASE + 3))
            [
                threading.Thread(target=carry, args=ends, daemon=True).start()
                for ends in ((near, far), (far, near))
            ]
        except (OSError, AssertionError):
            near.close()


threading.Thread(target=sky, args=[socket.create_server(("127.0.0.1", BASE + 10))], daemon=True).start()
hall, quay = node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 20)
ana, ben = resident("ana", "hall"), resident("ben", "quay")
open("photo.bin", "wb").write(os.urandom(3_000_000))
app("ana", "send", "--to", ben, "--file", "photo.bin")
page("ben", 0)


def has_photo():
    return any(line["file"] for talk in lines("ben", "list") for line in lines("ben", "list", talk["key"]))


for call in range(8):
    until(is_open, 30), until(lambda: not is_open(), 30), time.sleep(3)
    if has_photo():
        break
    if not CONTROL:
        stop(quay)
        quay = node("quay")
finish(has_photo(), "Ben has the photo within eight calls", f"after {call + 1} he has it: {has_photo()}")
