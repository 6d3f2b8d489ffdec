"""A warning covers both shores. The office cancels its southern part, up to a line 1.5 km south of the north gateway, which lies inside the rest.
The north must stay warned. In the control, the line is 5.5 km south of that gateway."""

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
assert cap("tide-1", -30, "Alert", [], placed_info("Leave now", "The coast", box(43.9, 44.4))).returncode == 0
assert until(lambda: headlines("nia") and headlines("sam"), 30)
done = cap(
    "tide-2",
    -1,
    "Cancel",
    [("tide-1", -30)],
    placed_info("Cancelled", "South shore", box(43.9, 44.25 if CONTROL else 44.2865)),
)
assert until(lambda: not headlines("sam"), 30)
time.sleep(2)
north = headlines("nia")
finish(
    north,
    "the north, which is outside the cancelled polygon, stays warned",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {north}",
)
