"""A device and its gateway are both five days slow, under a plan that was signed a month ago. They are corrected while the app is closed and the
gateway restarts. A text that was saved seconds ago must arrive, and Ana be told so. Needs libfaketime. (CONTROL: their clocks are right.)"""

import time

from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node, node_status
from regions import gateway
from rig import CONTROL, finish, harbor, spawn, stop, until

open("cove.toml", "w").write('name = "cove"\n' + gateway("hall", 0))
for step in ("keys", "sign"):
    harbor("region", step, "cove.toml", "cove", env=wrong_clock("-30d"))
clock = wrong_clock("+0" if CONTROL else "-5d")
hall = spawn("hall", "node", "cove/nodes/hall/node.toml", env=clock)
assert until(lambda: node_status(0), 20)
ana, ben = resident("ana", "hall"), resident("ben", "hall")
app("ana", "send", "--to", ben, "the road is open", env=clock)
stop(hall)
node("hall"), page("ana", 0)
time.sleep(8)
page("ben", 1)


def shown():
    return [
        line["text"]
        for talk in lines("ben", "list")
        for line in lines("ben", "list", talk["key"])
        if line["text"]
    ]


def state():
    return lines("ana", "list", ben)[0]["state"]


finish(
    until(lambda: shown() == ["the road is open"] and state() == "delivered", 60),
    "Ben gets the text, and it is delivered",
    f"it is {state()}, and Ben has {shown()}",
)
