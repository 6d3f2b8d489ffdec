"""An Update has two blocks: "has ended" for the south, which expires as it is sent, and "Leave now" for the north, with no expiry.
The north must be warned, for 24 hours. In the control, the south block expires in an hour."""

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
assert (
    cap("tide-1", -30, "Alert", [], placed_info("Flood watch", "The coast", box(43.9, 44.4))).returncode == 0
)
assert until(lambda: headlines("nia") and headlines("sam"), 30)
done = cap(
    "tide-2",
    -1,
    "Update",
    [("tide-1", -30)],
    placed_info("Leave now", "North shore", box(44.2, 44.4), None),
    placed_info("The watch has ended", "South shore", box(43.9, 44.1), 60 if CONTROL else -1),
)
until(lambda: headlines("nia") == ["Leave now"], 10)
north = headlines("nia")
finish(
    north == ["Leave now"],
    "the north reads Leave now",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {north}",
)
