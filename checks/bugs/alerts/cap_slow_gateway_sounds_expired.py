"""A gateway has come back from a power cut with its clock three days slow. The alerter, whose clock is right, opens a tsunami warning
that expired 30 hours ago. Right: nobody is warned, as the command says. Needs libfaketime. (Control: the gateway's clock is right.)"""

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
    spawn,
    until,
    wrong_clock,
)

CONTROL = os.environ.get("CONTROL")
NORTH, SOUTH = (
    "44.2,-68.1 44.4,-68.1 44.4,-67.9 44.2,-67.9 44.2,-68.1",
    "43.9,-68.1 44.1,-68.1 44.1,-67.9 43.9,-67.9 43.9,-68.1",
)


region(
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    link("north", "south"),
)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "north"))
time.sleep(1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card")
resident("nia", "north"), resident("sam", "south")
(
    spawn("north", "node", "cove/nodes/north/node.toml", env=wrong_clock("+0" if CONTROL else "-3d")),
    node("south"),
)
assert until(lambda: node_status(0) and node_status(1), 60)
page("desk", 0), page("nia", 1), page("sam", 2)
assert until(lambda: all(lines(who, "status")[0]["gateway"] for who in ("desk", "nia", "sam")), 60)
time.sleep(5)
done = cap("wave-1", -2000, "Alert", [], info("Tsunami: leave now", NORTH, -1800))
time.sleep(3)
seen = [(it["wordings"][0]["text"], it["state"], it["is_news"]) for it in lines("nia", "alert", "list")]
finish(
    not in_force("nia"),
    "nobody is warned",
    f"the command gives {done.returncode, done.stderr}, and the resident has {seen}",
)
