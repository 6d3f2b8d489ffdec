"""An agency keeps one identifier for an incident, and tells its messages apart by `sent`, as their references do.
In the control, each message has a new identifier."""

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
assert cap("case-7", -30, "Alert", [], info("Stay indoors", SOUTH)).returncode == 0
done = cap(
    "case-8" if CONTROL else "case-7", -1, "Update", [("case-7", -30)], info("Leave the area now", SOUTH)
)
south = sirens("sam")
finish(
    done.returncode != 0 or len(south) == 1 and "Leave" in south[0],
    "the update is shown, or the command fails",
    f"exit {done.returncode}, {done.stderr.strip()!r}; residents read {south}",
)
