"""Sam's home is the south, which is warned, and he has fled north. The south's gateway is flooded, and revoked. The office then sends an Update
with the same outline. Right: Sam is not told that the warning is cancelled. (Control: the gateway is not revoked.)"""

import os
import time

from office import cap, in_force, info
from rig import app, finish, gateway, harbor, lines, link, node, node_status, page, region, resident, until

CONTROL = os.environ.get("CONTROL")
NORTH, SOUTH = (
    "44.2,-68.1 44.4,-68.1 44.4,-67.9 44.2,-67.9 44.2,-68.1",
    "43.9,-68.1 44.1,-68.1 44.1,-67.9 43.9,-67.9 43.9,-68.1",
)


region(
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    gateway("isle", 2, x_km=None, latitude=43.5, longitude=-68.0),
    link("north", "south"),
    link("north", "isle"),
)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "north"))
time.sleep(1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card")
resident("nia", "north"), resident("sam", "south")
node("north"), node("isle")
assert until(lambda: node_status(0) and node_status(2), 60)
page("desk", 0), page("sam", 1)
assert cap("gale-1", -30, "Alert", [], info("Leave now", SOUTH)).returncode == 0
assert until(lambda: in_force("sam"), 60)
CONTROL or harbor("region", "revoke", "cove.toml", "south")
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "publish")
time.sleep(18)
assert in_force("sam")
done = cap("gale-2", -1, "Update", [("gale-1", -30)], info("Do not go back", SOUTH))
time.sleep(3)
seen = [(it["wordings"][0]["text"], it["state"]) for it in lines("sam", "alert", "list")]
finish(
    in_force("sam"),
    "a warning stays in force for him",
    f"the Update gives {done.returncode, done.stderr}, and he has {seen}",
)
