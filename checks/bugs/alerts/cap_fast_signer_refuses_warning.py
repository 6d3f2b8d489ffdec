"""One laptop is the operator's and the alerter's, and its clock is five hours fast. It signs the plan, and opens a tsunami warning that was sent a minute
ago and has three hours to run. Both gateways' clocks are right. Right: the resident is warned. Needs libfaketime. (Control: the plan is signed by a right clock.)"""

import os
import time

from office import cap, in_force, info
from rig import (
    app,
    finish,
    gateway,
    harbor,
    lines,
    link,
    node,
    node_status,
    page,
    region,
    resident,
    until,
    wrong_clock,
)

CONTROL = os.environ.get("CONTROL")
NORTH, SOUTH = (
    "44.2,-68.1 44.4,-68.1 44.4,-67.9 44.2,-67.9 44.2,-68.1",
    "43.9,-68.1 44.1,-68.1 44.1,-67.9 43.9,-67.9 43.9,-68.1",
)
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
