"""The alerter's gateway is three days slow. She issues a notice that was sent 25 hours ago and has no `expires`, which lasts 24 hours
from its issue. Right: it is in force for Sam, whose clock and gateway are right. Needs libfaketime. (Control: no clock is slow.)"""

import os
import re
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
done = cap("boil-1", -1500, "Alert", [], re.sub("<expires>.*</expires>", "", info("Boil your water", SOUTH)))
assert done.returncode == 0, done.stderr
until(lambda: in_force("sam"), 20)
seen = [(it["wordings"][0]["text"], it["state"]) for it in lines("sam", "alert", "list")]
finish(
    in_force("sam"), "it is in force", f"the command gives {done.returncode, done.stderr}, and Sam has {seen}"
)
