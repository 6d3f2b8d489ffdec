"""A warning names its area by a geocode, so the whole region is warned. The office cancels it for the south shore, by a polygon, and the north stays warned.
The same Cancel file is then opened again, as by a script that polls a feed. In the control, it is opened only once."""

import os
import time

from office import box, cap, headlines, placed_info
from rig import app, finish, gateway, harbor, link, node, node_status, page, region, resident, until

CONTROL = os.environ.get("CONTROL")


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
assert until(lambda: node_status(0) and node_status(1), 30)
page("nia", 1), page("sam", 2)
county = "<geocode><valueName>SAME</valueName><value>023009</value></geocode>"
assert cap("tide-1", -30, "Alert", [], placed_info("Leave now", "The county", county)).returncode == 0
assert until(lambda: headlines("nia") and headlines("sam"), 30)
for _ in range(1 if CONTROL else 2):
    assert headlines("nia")
    done = cap(
        "tide-2", -1, "Cancel", [("tide-1", -30)], placed_info("Cancelled", "South shore", box(43.9, 44.1))
    )
    assert until(lambda: not headlines("sam"), 30)
    time.sleep(3)
north = headlines("nia")
finish(
    north,
    "the north stays warned",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {north}",
)
