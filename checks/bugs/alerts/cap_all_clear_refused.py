"""A tsunami centre ends its warning with an Update whose `expires` is its own time of sending.
In the control, that Update expires an hour later."""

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
assert cap("wave-1", -30, "Alert", [], info("Tsunami warning: go to high ground", SOUTH)).returncode == 0
assert sirens("sam")
done = cap(
    "wave-2",
    -1,
    "Update",
    [("wave-1", -30)],
    info("The tsunami warning is over", SOUTH, 60 if CONTROL else -1, "<urgency>Past</urgency>"),
)
left = [text for text in sirens("sam") if "high ground" in text]
finish(
    not left,
    "the warning is no longer current",
    f"exit {done.returncode}, {done.stderr.strip()!r}; still current: {left}",
)
