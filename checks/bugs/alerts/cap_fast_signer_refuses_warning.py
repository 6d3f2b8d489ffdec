"""One laptop is the operator's and the alerter's, and its clock is five hours fast. It signs the plan, and opens a tsunami warning that was sent a minute
ago and has three hours to run. Both gateways' clocks are right. Right: the resident is warned. Needs libfaketime. (Control: the plan is signed by a right clock.)"""

import time

from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node, node_status
from office import NORTH, cap, in_force, info
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, until

FAST = wrong_clock("+5h")
region(
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    link("north", "south"),
)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "north"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove", env=None if CONTROL else FAST)
app("desk", "--region", "cove/region.plan", "card", env=FAST)
resident("nia", "north")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 60)
page("desk", 0, env=FAST), page("nia", 1)
assert until(lambda: all(lines(who, "status")[0]["gateway"] for who in ("desk", "nia")), 60)
time.sleep(5)
done = cap("wave-1", -1, "Alert", [], info("Tsunami: leave now", NORTH), env=FAST)
finish(
    until(lambda: in_force("nia"), 10),
    "the resident is warned",
    f"the command gives {done.returncode, done.stderr}, and the resident has {in_force('nia')}",
)
