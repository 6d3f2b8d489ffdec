"""A dispatcher who is off shift needs help herself, and runs `harbor app call`. The call goes to her own app, which answers "shown", and no one else ever has it.
Right: the staffed desk has it. (Control: she is not a dispatcher.)"""

import json
import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
harbor("region", "desk", "cove.toml", "Tom", resident("tom", "hall"))
card = resident("maria", "hill")
if not CONTROL:
    harbor("region", "desk", "cove.toml", "Maria", card)
sign()
take_plan("maria", "tom")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
page("tom", 0)
time.sleep(3)
done = app("maria", "call", "My own house is flooding", must=False)
call = json.loads(done.stdout)["call"]
calls = until(lambda: lines("tom", "calls"), 150)
finish(
    bool(calls),
    "the staffed desk has the call",
    f"it has {len(calls)} calls; her command exited {done.returncode} with {call['stage']} by {call['by']}",
)
