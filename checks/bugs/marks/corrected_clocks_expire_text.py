"""A device and its gateway are both five days slow, and are corrected while the app is closed and the gateway restarts. A text
that was saved seconds ago is reported expired, and is never delivered. Right: it stays saved, and arrives."""

import time

from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, finish, spawn, stop, until

region(gateway("hall", 0))
clock = wrong_clock("+0" if CONTROL else "-5d")
hall = spawn("hall", "node", "cove/nodes/hall/node.toml", env=clock)
assert until(lambda: node_status(0), 20)
ana, ben = resident("ana", "hall"), resident("ben", "hall")
app("ana", "send", "--to", ben, "the road is open", env=clock)
stop(hall)
node("hall"), page("ana", 0)
time.sleep(8)
state = lines("ana", "list", ben)[0]["state"]
page("ben", 1)


def shown():
    return [
        line["text"]
        for talk in lines("ben", "list")
        for line in lines("ben", "list", talk["key"])
        if line["text"]
    ]


finish(
    bool(until(shown, 30)) and state == "saved",
    "the text is still saved, and Ben gets it",
    f"it was {state}, and Ben has {shown()}",
)
