"""Ben has moved to a shelter, which then goes down. Ana sends him an emergency at their home gateway, where it can't leave.
That gateway should list it as stuck from 30 s on. In the control the shelter is Ben's home."""

import time

from apps import app, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

region(gateway("quay", 0), gateway("school", 1), link("quay", "school"))
resident("ana", "quay")
ben = resident("ben", "school" if CONTROL else "quay")
school = node("school")
assert until(lambda: app("ben", "status", must=False).returncode == 0, 30)
node("quay")
assert until(lambda: (s := node_status(0)) and s["node"]["reachable_nodes"] == 2, 20)
time.sleep(3)
kill(school)
page("ana", 0)
assert send("ana", ben, "The water is rising", "saved", 20, "--emergency")
time.sleep(75)
status = node_status(0)
finish(
    any(problem["part"] == "emergency" for problem in status["problems"]),
    "after 75 s the emergency is listed as stuck",
    f"stuck_emergency {status['stuck_emergency']}; problems {[it['part'] for it in status['problems']]}",
)
