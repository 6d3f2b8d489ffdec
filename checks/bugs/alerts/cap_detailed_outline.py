"""A weather zone's outline follows a rocky coast, and has 30,000 points. In the control, it has 3,000."""

import os
import time

from office import cap, info, sirens
from rig import app, finish, gateway, harbor, link, node, node_status, page, region, resident, until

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
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 10)
page("desk", 0), page("nia", 1), page("sam", 2)
import math

count = 3000 if CONTROL else 30000
ring = [
    f"{44.0 + 0.1 * math.sin(2 * math.pi * n / count):.6f},{-68.0 + 0.1 * math.cos(2 * math.pi * n / count):.6f}"
    for n in range(count)
]
done = cap("wind-1", -1, "Alert", [], info("High wind warning", " ".join(ring + ring[:1])))
north, south = sirens("nia"), sirens("sam")
finish(
    south and not north,
    "the south is warned",
    f"exit {done.returncode}, {done.stderr.strip()!r}; north has {north}, south has {south}",
)
