"""Ana's gateway saves her call and then dies. Her app moves to the next gateway and hands the call in again, but the only desk is down.
That gateway should list the call as stuck from 30 s on. In the control she first calls after her move."""

import time

from apps import app, lines, page, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, until

region(
    gateway("quay", 0),
    gateway("school", 1),
    gateway("hall", 2),
    link("quay", "school"),
    link("school", "hall"),
)
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
sign()
resident("ana", "quay")
quay = node("quay")
page("ana", 0)
assert until(lambda: lines("ana", "status")[0]["gateway"] == "quay", 30)
if not CONTROL:
    app("ana", "call", "--until", "saved", "The water is rising")
kill(quay)
node("school")
assert until(lambda: lines("ana", "status")[0]["gateway"] == "school", 60)
if CONTROL:
    app("ana", "call", "--until", "saved", "The water is rising")
time.sleep(90)
status = node_status(1)
finish(
    any(problem["part"] == "emergency" for problem in status["problems"]),
    "after 90 s the call is listed as stuck",
    f"stuck_emergency {status['stuck_emergency']}; problems {[it['part'] for it in status['problems']]}; it holds {status['node']['store']['bundles']} bundles",
)
