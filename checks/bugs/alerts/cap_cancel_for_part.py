"""One warning covers two shores. The office keeps it for the north with an Update, and lifts it for the south with a Cancel
that has the south's polygon. Both refer to the first warning. In the control, the Cancel is left out."""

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
assert (
    cap("gale-1", -30, "Alert", [], info("Tornado warning", NORTH), info("Tornado warning", SOUTH)).returncode
    == 0
)
assert (
    cap("gale-2", -1, "Update", [("gale-1", -30)], info("Tornado warning continues", NORTH)).returncode == 0
)
assert sirens("nia")
done = (
    None
    if CONTROL
    else cap("gale-3", -1, "Cancel", [("gale-1", -30)], info("Lifted for the south shore", SOUTH, 15))
)
north, south = sirens("nia"), sirens("sam")
finish(
    north and not south,
    "the north keeps its warning, and the south has none",
    f"the Cancel gives {done and (done.returncode, done.stderr)}; north has {north}, south has {south}",
)
