"""Maria, a dispatcher, has moved to a shelter, which then goes down. Ana sends her an emergency text at their home gateway, where it can't leave.
Right: that gateway lists it as stuck from 30 s on. (CONTROL: Maria is no dispatcher.)"""

import time

from apps import page, resident, send, take_plan
from desks import attach
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, until

region(gateway("quay", 0), gateway("school", 1), link("quay", "school"))
maria = resident("maria", "quay")
if not CONTROL:
    harbor("region", "desk", "cove.toml", "maria", maria)
    sign()
    take_plan("maria")
resident("ana", "quay")
school = node("school")
stay = attach("maria", 1)
kill(stay)
node("quay")
assert until(lambda: (s := node_status(0)) and s["node"]["reachable_nodes"] == 2, 20)
time.sleep(3)
kill(school)
page("ana", 0)
assert send("ana", maria, "The water is rising", "saved", 20, "--emergency")
time.sleep(75)
status = node_status(0)
finish(
    any(problem["part"] == "emergency" for problem in status["problems"]),
    "after 75 s the emergency is listed as stuck",
    f"stuck_emergency {status['stuck_emergency']}; problems {[it['part'] for it in status['problems']]}",
)
