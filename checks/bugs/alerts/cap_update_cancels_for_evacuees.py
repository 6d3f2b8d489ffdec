"""Sam's home is the south, which is warned, and he has fled north. The south's gateway is flooded, and revoked. The office then sends an Update
with the same outline. Right: Sam is not told that the warning is cancelled. (Control: the gateway is not revoked.)"""

import time

from apps import app, lines, page, resident
from nodes import node, node_status
from office import SOUTH, appoint_alerter, cap, in_force, info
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
resident("nia", "north"), resident("sam", "south")
node("north"), node("isle")
assert until(lambda: node_status(0) and node_status(2), 60)
page("desk", 0), page("sam", 1)
assert cap("gale-1", -30, "Alert", [], info("Leave now", SOUTH)).returncode == 0
assert until(lambda: in_force("sam"), 60)
CONTROL or harbor("region", "revoke", "cove.toml", "south")
sign()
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
