"""Maria's desk was last at a shelter, which goes down. Ana calls at their home gateway, and Tom at the next desk is shown the call at once, and closes it.
Right: the gateway lists no stuck emergency. In the control the shelter stays up."""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach, stages
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

region(
    gateway("quay", 0),
    gateway("school", 1),
    gateway("hall", 2, x_km=9),
    link("quay", "school"),
    link("quay", "hall"),
)
DESKS = {"maria": "quay", "tom": "hall"}
appoint_desks(DESKS)
resident("ana", "quay")
school = node("school")
stay = attach("maria", 0)
kill(stay)
node("quay"), node("hall")
assert until(lambda: (s := node_status(0)) and s["node"]["reachable_nodes"] == 3, 20)
attach("tom", 1), attach("ana", 2)
time.sleep(3)
if not CONTROL:
    kill(school)
time.sleep(5)
app("ana", "call", "--until", "saved", "The water is rising")
[call] = until(lambda: lines("tom", "calls"), 120)
app("tom", "mark", "closed", call["id"])
assert until(lambda: stages("ana")[0][0] == "closed", 30)
time.sleep(45)
status = node_status(0)
finish(not status["stuck_emergency"], "no emergency is listed as stuck", f"{status['stuck_emergency']}")
