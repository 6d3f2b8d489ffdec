"""The alerter's laptop is an hour fast, and its gateway's clock is right. It issues a CAP file that expires in 61 minutes, and an
unrelated one that an Update then extends to 45 minutes from now. Right: both warnings are in force 70 s later.
(CONTROL: its clock is right.)"""

import os
import time

from office import cap, info, sirens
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


region(
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    link("north", "south"),
)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "north"))
time.sleep(1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card")
resident("nia", "north")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 10)
page("desk", 0, env=wrong_clock("+0" if CONTROL else "+1h")), page("nia", 1)
assert cap("gale-1", -5, "Alert", [], info("Flood warning", NORTH, 61)).returncode == 0
assert cap("fire-1", -5, "Alert", [], info("Fire warning", NORTH, 180)).returncode == 0
assert until(lambda: len(sirens("nia")) == 2, 30)
done = cap("fire-2", -1, "Update", [("fire-1", -5)], info("Fire: leave now", NORTH, 45))
time.sleep(70)
seen = [(it["wordings"][0]["text"], it["state"]) for it in lines("nia", "alert", "list")]
finish(
    len(sirens("nia")) == 2,
    "both are in force",
    f"the Update gives {done.returncode, done.stderr}, and the resident has {seen}",
)
