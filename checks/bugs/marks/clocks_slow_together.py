"""A device and its gateway are both five days slow, under a plan that was signed a month ago. They are corrected while the app is closed and the
gateway restarts. That looks like five days with the power off. A text that was saved seconds ago must say by whose clocks it is overdue, and must
arrive although the gateway has lost its disk. Needs libfaketime. (CONTROL: their clocks are right.)"""

import shutil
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
shutil.rmtree("cove/nodes/hall/data")
node("hall"), page("ana", 0)
time.sleep(8)
by = lines("ana", "list", ben)[0].get("overdue")
page("ben", 1)


def shown():
    return [
        line["text"]
        for talk in lines("ben", "list")
        for line in lines("ben", "list", talk["key"])
        if line["text"]
    ]


finish(
    bool(until(shown, 30)) and by == (None if CONTROL else "device_and_gateway"),
    "the text is at most overdue, and Ben gets it",
    f"it was overdue by {by}, and Ben has {shown()}",
)
