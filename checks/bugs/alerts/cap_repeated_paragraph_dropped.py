"""An evacuation order lists three zones of one town in its description. Zones A and C must leave, and zone B may stay.
Right: residents read every paragraph of it. In the control, zone C's order differs from zone A's by a word."""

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
last = "Leave at once." if CONTROL else "Leave now."
paragraphs = ["ZONE A", "Leave now.", "ZONE B", "You may stay at home.", "ZONE C", last]
description = "<description>" + "\n\n".join(paragraphs) + "</description>"
done = cap(
    "gale-1", -1, "Alert", [], info("Evacuation order", NORTH).replace("<area>", description + "<area>")
)
assert done.returncode == 0, done.stderr
assert (read := until(lambda: sirens("nia"), 30))
finish(
    "\n\n".join(paragraphs) in read[0],
    f"the resident reads {paragraphs}",
    f"the command warns of {done.stderr!r}, and she reads {read}",
)
