"""A ferry's relay calls at two ports in turn, but in the storm each crossing takes several of its planned periods (here 55 s against 12 s).
Saved mail should still cross with it. In the control the plan has the slower timetable."""

import socket
import threading
import time

from apps import lines, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

period, start = 126, int(time.time()) + 4


def window(at):
    return (
        f"every_s = {period}\nfor_s = 8\noffset_s = {(start + at) % period}\n"
        if CONTROL
        else f"every_s = 12\nfor_s = 4\noffset_s = {6 * bool(at)}\n"
    )


region(
    gateway("quay", 0),
    gateway("ferry", 1, kind="relay"),
    gateway("isle", 2),
    link("ferry", "quay") + window(0),
    link("ferry", "isle") + window(63),
)
config = "cove/nodes/ferry/node.toml"
text = open(config).read().replace(f':{BASE}"', f':{BASE + 10}"').replace(f':{BASE + 6}"', f':{BASE + 11}"')
open(config, "w").write(text)
calls = set()


def carry(source, sink, is_there):
    try:
        while (data := source.recv(65536)) and is_there():
            sink.sendall(data)
    except OSError:
        pass
    sink.close()


def berth(port, to, at):
    server, is_there = (
        socket.create_server(("127.0.0.1", port)),
        lambda: (time.time() - start - at) % period < 8,
    )
    while ship := server.accept()[0]:
        if not is_there():
            ship.close()
            continue
        calls.add((at, (time.time() - start - at) // period))
        shore = socket.create_connection(("127.0.0.1", to))
        for ends in ((ship, shore), (shore, ship)):
            threading.Thread(target=carry, args=[*ends, is_there], daemon=True).start()


ana, ben = resident("ana", "quay"), resident("ben", "isle")
node("quay"), node("isle")
assert until(lambda: node_status(0) and node_status(2), 10)
for each in ((BASE + 10, BASE, 0), (BASE + 11, BASE + 6, 63)):
    threading.Thread(target=berth, args=each, daemon=True).start()
node("ferry")
time.sleep(start + 75 - time.time())  # It has called at both.
assert send("ana", ben, "We are at the school", "saved")


def is_there():
    return node_status(2)["node"]["in_mailboxes"] > 0


until(is_there, start + 3 * period + 75 - time.time())
is_shown, links = bool(lines("ben", "list", ana)), node_status(1)["node"]
finish(
    is_shown,
    "the saved text crosses within three round trips",
    f"shown={is_shown} after {len(calls)} calls; the ferry counts {links['counts']}; quay counts {node_status(0)['node']['counts']}",
)
