"""A boil-water notice lasts a week. In that week 15 short warnings come and are cancelled, and then a tsunami warning is due.
In the control, the notice was cancelled too."""

import json
import os
import time

from office import cap, info, sirens
from rig import app, finish, gateway, harbor, lines, link, node, node_status, page, region, resident, until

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


def thread(done):
    return json.loads(done.stdout)["thread"]


notice = thread(app("desk", "alert", "send", "Boil your water", "--hours", 168))
if CONTROL:
    app("desk", "alert", "cancel", notice)
for n in range(15):
    app("desk", "alert", "cancel", thread(app("desk", "alert", "send", f"Road {n} is closed", "--hours", 1)))
current = sum(a["state"] == "current" for a in lines("desk", "alert", "list"))
done = cap("wave-1", 0, "Alert", [], info("Tsunami warning", SOUTH))
south = sirens("sam")
finish(
    any("Tsunami" in text for text in south) and (CONTROL or "Boil your water" in south),
    "the warning is issued, as the limit is 16 current alerts",
    f"with {current} current: exit {done.returncode}, {done.stderr.strip()!r}; residents read {south}",
)
