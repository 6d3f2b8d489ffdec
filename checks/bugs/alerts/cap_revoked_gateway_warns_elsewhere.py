"""One file tells the north shore to stay indoors, and the south shore to leave. The south's gateway is flooded, and revoked. The office then
cancels the north's part. Right: the isle, which no file has drawn, is not warned. (Control: the gateway is not revoked.)"""

import time

from apps import app, lines, page, resident
from nodes import node, node_status
from office import NORTH, SOUTH, appoint_alerter, cap, in_force, info
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    gateway("isle", 2, x_km=None, latitude=43.5, longitude=-68.0),
    link("north", "south"),
    link("north", "isle"),
)
appoint_alerter("north")
resident("nia", "north"), resident("ida", "isle")
node("north"), node("isle")
assert until(lambda: node_status(0) and node_status(2), 60)
page("desk", 0), page("nia", 1), page("ida", 2)
assert until(lambda: lines("ida", "status")[0]["gateway"] == "isle", 60)
north, south = info("Stay indoors", NORTH), info("Leave now", SOUTH)
assert cap("gale-1", -30, "Alert", [], north, south).returncode == 0
assert until(lambda: in_force("nia"), 30) and not in_force("ida")
CONTROL or harbor("region", "revoke", "cove.toml", "south")
sign()
app("desk", "--region", "cove/region.plan", "publish")
time.sleep(18)
done = cap("gale-2", -1, "Cancel", [("gale-1", -30)], north)
assert until(lambda: not in_force("nia"), 30)
finish(
    not in_force("ida"),
    "the isle is not warned",
    f"the Cancel gives {done.returncode, done.stderr}, and the isle has {in_force('ida')}",
)
