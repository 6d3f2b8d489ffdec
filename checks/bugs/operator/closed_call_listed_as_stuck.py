"""Maria's desk was last at a shelter, which goes down. Ana calls at their home gateway, and Tom at the next desk is shown the call at once, and closes it.
Right: the gateway lists no stuck emergency. In the control the shelter stays up."""

import os
import time

from desks import attach, stages
from rig import app, finish, gateway, harbor, lines, link, node, node_status, region, resident, sign, until

region(
    gateway("quay", 0),
    gateway("school", 1),
    gateway("hall", 2, x_km=9),
    link("quay", "school"),
    link("quay", "hall"),
)
DESKS = {"maria": "quay", "tom": "hall"}
for name, home in DESKS.items():
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
for name in DESKS:
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "quay")
school = node("school")
stay = attach("maria", 0)
stay.kill(), stay.wait()
node("quay"), node("hall")
assert until(lambda: (s := node_status(0)) and s["node"]["reachable_nodes"] == 3, 20)
attach("tom", 1), attach("ana", 2)
time.sleep(3)
if not os.environ.get("CONTROL"):
    school.kill(), school.wait()
time.sleep(5)
app("ana", "call", "--until", "saved", "The water is rising")
[call] = until(lambda: lines("tom", "calls"), 120)
app("tom", "mark", "closed", call["id"])
assert until(lambda: stages("ana")[0][0] == "closed", 30)
time.sleep(45)
status = node_status(0)
finish(not status["stuck_emergency"], "no emergency is listed as stuck", f"{status['stuck_emergency']}")
