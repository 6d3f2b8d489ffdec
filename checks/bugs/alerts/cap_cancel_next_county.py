"""A warning covers both shores and the next county, which has no gateway. The office cancels it for that county only, by a polygon.
Both shores must stay warned. In the control, the cancelled polygon also holds the south shore, and only the north must stay warned."""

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
assert cap("tide-1", -30, "Alert", [], placed_info("Leave now", "The coast", box(43.0, 44.4))).returncode == 0
assert until(lambda: headlines("nia") and headlines("sam"), 30)
done = cap(
    "tide-2",
    -1,
    "Cancel",
    [("tide-1", -30)],
    placed_info("Cancelled", "Next county", box(43.0, 44.1 if CONTROL else 43.5)),
)
time.sleep(4)
north, south = headlines("nia"), headlines("sam")
finish(
    north and (CONTROL or south),
    "the warning stays outside the cancelled polygon",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {north}, south has {south}",
)
