"""A ferry is planned to call at two ports every 12 s. In the storm it lies at the quay for 50 s each time, and then makes a round trip at its usual speed.
A text that is saved at the quay must cross with it within two trips. (CONTROL: it lies there for 20 s.)"""

import socket
import threading
import time

from apps import resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

in_port = 20 if CONTROL else 50
period, start = in_port + 10, time.time() + 3


def window(at):
    return f"every_s = 12\nfor_s = 4\noffset_s = {at}\n"


region(
    gateway("quay", 0),
    gateway("ferry", 1, kind="relay"),
    gateway("isle", 2),
    link("ferry", "quay") + window(0),
    link("ferry", "isle") + window(6),
)
config = "cove/nodes/ferry/node.toml"
text = open(config).read().replace(f':{BASE}"', f':{BASE + 10}"').replace(f':{BASE + 6}"', f':{BASE + 11}"')
open(config, "w").write(text)
calls = set()


def carry(source, sink, is_there):
    try:
        while (data := source.recv(65536)) and is_there():
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def berth(port, to, at, span):
    server, is_there = (
        socket.create_server(("127.0.0.1", port)),
        lambda: time.time() > start and (time.time() - start - at) % period < span,
    )
    while ship := server.accept()[0]:
        if not is_there():
            ship.close()
            continue
        calls.add((to, (time.time() - start - at) // period))
        shore = socket.create_connection(("127.0.0.1", to))
        for ends in ((ship, shore), (shore, ship)):
            threading.Thread(target=carry, args=[*ends, is_there], daemon=True).start()


ana, ben = resident("ana", "quay"), resident("ben", "isle")
node("quay"), node("isle"), node("ferry")
assert until(lambda: node_status(0) and node_status(1) and node_status(2), 20)
start = time.time()
for each in ((BASE + 11, BASE + 6, 0, 6), (BASE + 10, BASE, 8, in_port)):
    threading.Thread(target=berth, args=each, daemon=True).start()
time.sleep(12)  # It has called at the isle, and is at the quay.
assert send("ana", ben, "We are at the school", "saved")


def is_there():
    return node_status(2)["node"]["in_mailboxes"] > 0


until(lambda: time.sleep(1) or is_there(), start + 2 * period + 12 - time.time())
finish(
    is_there(),
    "the saved text crosses within two trips",
    f"crossed={is_there()} after {sum(to != BASE for to, _ in calls) - 1} more calls at the isle; the ferry counts {node_status(1)['node']['counts']}; quay counts {node_status(0)['node']['counts']}",
)
