"""A warning's outline ends a kilometre short of the north gateway, which is warned as it is within 2 km. A Cancel lifts only the western half. The eastern half, which is as near, stays warned.
Right: the north stays warned. (Control: the gateway is inside the eastern half.)"""

import os
import time

from office import cap, headlines, placed_info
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
top = 44.31 if CONTROL else 44.291


def shape(west, east):
    return f"<polygon>44.2,{west} {top},{west} {top},{east} 44.2,{east} 44.2,{west}</polygon>"


assert cap("flood", -30, "Alert", [], placed_info("Leave", "Both banks", shape(-68.1, -67.9))).returncode == 0
assert until(lambda: headlines("nia"), 30)
done = cap(
    "west", -1, "Cancel", [("flood", -30)], placed_info("All clear", "West bank", shape(-68.1, -68.015))
)
time.sleep(4)
finish(
    headlines("nia"),
    "the gateway beside the east bank stays warned",
    f"exit {done.returncode}; north has {headlines('nia')}",
)
