"""A text is admitted, but Wi-Fi breaks before the gateway has it, and absent people's mail fills the store meanwhile. It is then
neither saved nor refused, and says nothing of why. Right: within three minutes it is saved, delivered or refused."""

import base64
import os
import socket
import threading

from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

region(gateway("hall", 0, storage_mib=0.1), gateway("quay", 1), link("hall", "quay"))
config = open("cove/nodes/hall/node.toml").read()
open("cove/nodes/hall/node.toml", "w").write(config.replace(f":{BASE + 1}", f":{BASE + 10}"))
breaks = threading.Event()


def carry(source, sink, may_break):
    try:
        while (data := source.recv(65536)) and not (may_break and breaks.is_set() and len(data) > 1000):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass
    source.close()


def wifi(server):
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", BASE + 10))
        threading.Thread(target=carry, args=[near, far, True], daemon=True).start()
        threading.Thread(target=carry, args=[far, near, False], daemon=True).start()


node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 20)
threading.Thread(target=wifi, args=[socket.create_server(("127.0.0.1", BASE + 1))], daemon=True).start()
resident("ana", "hall")
ben = resident("ben", "quay")
page("ben", 0)


def words(size):
    return base64.b64encode(os.urandom(size)).decode()


breaks.set()
assert not send("ana", ben, words(3000), "saved", 1)
breaks.clear()
for i in range(0 if CONTROL else 12):
    card, writer = resident(f"gone{i}", "hall"), f"writer{i}"
    resident(writer, "hall")
    while send(writer, card, words(2000), "saved", 2):
        pass
page("ana", 1)


def state():
    return lines("ana", "list", ben)[0]["state"]


finish(
    until(lambda: state() != "waiting", 180), "the text is saved, delivered or refused", f"it is {state()}"
)
