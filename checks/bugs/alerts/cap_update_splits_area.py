"""One warning covers two shores. The office then sends one Update for each shore, and both refer to that warning.
In the control, the two shores have separate warnings from the start."""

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
if CONTROL:
    assert cap("tide-1", -30, "Alert", [], info("Flood watch", NORTH)).returncode == 0
    assert cap("tide-1b", -30, "Alert", [], info("Flood watch", SOUTH)).returncode == 0
else:
    assert (
        cap("tide-1", -30, "Alert", [], info("Flood watch", NORTH), info("Flood watch", SOUTH)).returncode
        == 0
    )
assert sirens("nia") and sirens("sam")
first = cap("tide-2", -1, "Update", [("tide-1", -30)], info("Leave the north shore now", NORTH))
assert any("Leave" in text for text in sirens("nia"))
second = cap(
    "tide-3",
    -1,
    "Update",
    [("tide-1b" if CONTROL else "tide-1", -30)],
    info("Minor flooding on the south shore", SOUTH),
)
north, south = sirens("nia"), sirens("sam")
finish(
    any("Leave" in text for text in north) and any("Minor" in text for text in south),
    "each shore has its own update",
    f"exits {first.returncode} and {second.returncode}, warnings {second.stderr.strip()!r}; north has {north}, south has {south}",
)
