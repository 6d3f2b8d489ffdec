"""During a block, one text of Ben's lies on a gateway that is switched off, and another in his closed app. Ana unblocks him a day later. Both must
be folded. Every clock is right, and libfaketime moves the days on. (CONTROL: both reach her app during the block, and are discarded.)"""

import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from folds import wording
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, spawn, stop, until

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
is_control = CONTROL
quay, running = node("quay"), page("ana", 0)
assert send("ben", "ana", "Hello")
app("ana", "trust", "ben", "blocked")
time.sleep(3)
if not is_control:
    stop(running)
assert send("ben", "ana", "On the gateway", "saved")
if not is_control:
    stop(quay)
assert send("ben", "ana", "In the app", "saved" if is_control else "waiting")
time.sleep(3)
for child in (running, quay):
    stop(child)
later = wrong_clock("+1d")
app("ana", "trust", "ben", "accepted", env=later)
(
    spawn("quay", "node", "cove/nodes/quay/node.toml", env=later),
    page("ana", 1, env=later),
    page("ben", 2, env=later),
)
assert send("ben", "ana", "After the block", seconds=60)


def seen():
    return [wording(m) for m in lines("ana", "list", "ben")]


unwanted = ["discarded"] * 2 if is_control else ["(On the gateway)", "(In the app)"]
finish(
    until(lambda: seen() == ["Hello", *unwanted, "After the block"], 60),
    "Ana sees nothing from the block",
    f"she has {seen()}",
)
