"""Another make of bundle node stands in the link to a gateway, and texts cross it. An alert and a published plan must cross it too.
(CONTROL: the two gateways dial each other.)"""

import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from office import appoint_alerter
from regions import gateway, link, region
from relay import Relay
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("quay", 0), gateway("isle", 1), link("quay", "isle"))
appoint_alerter("quay")
ben = resident("ben", "isle")
if not CONTROL:
    Relay(BASE + 14).stand_in("quay", "isle")
node("quay"), node("isle")
assert until(lambda: node_status(0) and node_status(1), 10)
page("desk", 0), page("ben", 1)
assert send("desk", ben, "Can you hear me?")
app("desk", "alert", "send", "Tsunami: leave the shore now")
time.sleep(1), harbor("region", "sign", "cove.toml", "cove")
old = node_status(1)["plan_serial"]
app("desk", "--region", "cove/region.plan", "publish")
assert until(lambda: node_status(0)["plan_serial"] > old, 30)
until(lambda: time.sleep(1) or lines("ben", "alert", "list") and node_status(1)["plan_serial"] > old, 120)
has_alert, has_plan = bool(lines("ben", "alert", "list")), node_status(1)["plan_serial"] > old
finish(
    has_alert and has_plan,
    "within 120 s the far resident has the alert, and their gateway the plan",
    f"alert={has_alert}, plan={has_plan}; a later text is delivered={send('desk', ben, 'Still there?')}; problems {[node_status(i)['problems'] for i in (0, 1)]}",
)
