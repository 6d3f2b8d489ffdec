"""While Maria is off, the operator adds a shelter's gateway, and someone calls from it with a position. Her app starts, and is handed the call before the plan.
The call has neither gateway nor position, for good. Right: it has both. (Control: her app had that plan.)"""

import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0, x_km=None, latitude=44.3, longitude=-68.0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
take_plan("maria")
open("cove.toml", "a").write(
    "\n" + gateway("shelter", 1, x_km=None, latitude=44.25, longitude=-68.05) + link("hall", "shelter")
)
harbor("region", "keys", "cove.toml", "cove"), sign()
if CONTROL:
    take_plan("maria")
resident("ana", "shelter")
node("hall"), node("shelter")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 1)
app("ana", "call", "--until", "saved", "--at", "44.2520, -68.0510", "We are on the roof")
time.sleep(5)
page("maria", 0)
assert until(lambda: lines("maria", "calls"), 30)
assert until(lambda: lines("maria", "status")[0]["plan"] == lines("ana", "status")[0]["plan"], 30)


def where():
    return [lines("maria", "calls")[0]["call"][key] for key in ("gateway", "position")]


until(lambda: all(where()), 20)
finish(all(where()), "the gateway and the position", f"with the new plan, the desk has {where()}")
