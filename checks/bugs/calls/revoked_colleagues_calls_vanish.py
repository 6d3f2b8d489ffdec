"""Maria's app shows a call and shares it with Tom, who is off. Her laptop is lost, and she is revoked. Tom comes on shift with the new plan, and never sees the call, which nobody took.
Right: he has it. (Control: the new plan revokes nobody.)"""

import time

from apps import app, lines, page, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, until

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
for name in ("maria", "tom"):
    harbor("region", "desk", "cove.toml", name, resident(name, "hall"))
sign()
resident("ana", "quay")
node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 10)
maria, _ = page("maria", 0), page("ana", 1)
time.sleep(4)
app("ana", "call", "The water is in the house")
time.sleep(3)
kill(maria)
if not CONTROL:
    harbor("region", "revoke", "cove.toml", "maria", "--desk")
sign()
app("tom", "--region", "cove/region.plan", "publish")
page("tom", 2)
calls = until(lambda: lines("tom", "calls"), 120)
seen = [line["call"]["stage"] for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"])]
finish(bool(calls), "the colleague has the call", f"he has {len(calls)} calls, and the caller sees {seen}")
