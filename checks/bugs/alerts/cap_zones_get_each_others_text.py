"""One file has two <info> blocks in one language: the warning goes on in the north, and has ended in the south.
In the control, the south's block is left out."""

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
active = info(
    "Tornado warning in effect",
    NORTH,
    more="<responseType>Shelter</responseType><urgency>Immediate</urgency>",
)
ended = info(
    "Tornado warning has ended", SOUTH, 60, "<responseType>AllClear</responseType><urgency>Past</urgency>"
)
active, ended = active.replace("Shore", "Zone 12"), ended.replace("Shore", "Zone 14")
done = cap("storm-2", -1, "Update", [("storm-1", -30)], active, "" if CONTROL else ended)
north, south = sirens("nia"), sirens("sam")
finish(
    north
    and not any("has ended" in text for text in north)
    and not any("in effect" in text for text in south),
    "the north is not told that it has ended, nor the south that it is in effect",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {north}, south has {south}",
)
