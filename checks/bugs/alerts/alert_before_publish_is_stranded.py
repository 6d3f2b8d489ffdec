"""The operator signs a plan that gives the alerter Olga a new card. Before it is published, Olga issues an order at Hall with the card that every
node still lists. Farm is off meanwhile. The plan is published, and Farm comes back.
Right: "What they had signed holds until they are revoked", so the order sounds at Farm too. (CONTROL: she issues it just before the signing.)"""

import shutil
import time

from apart import keep_apart
from apps import app, publish, resident, take_plan
from nodes import node_status, start_node
from office import in_force
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0), gateway("farm", 1), link("hall", "farm"))
harbor("region", "alerter", "cove.toml", "County", resident("olga", "hall"))
sign(), take_plan("olga"), resident("ana", "hall"), resident("fay", "farm")
keep_apart(hall=["ana", "olga"], farm=["fay"])
shutil.copytree("cove/nodes", "pi/nodes")
start_node("hall", 0, 60, "pi")
old = node_status(0)["plan_serial"]
harbor("region", "alerter", "cove.toml", "County", resident("laptop", "hall"))
if not CONTROL:
    sign()
app("olga", "alert", "send", "Leave your houses")
if CONTROL:
    time.sleep(5), sign()
assert publish("ana").returncode == 0 and until(lambda: node_status(0)["plan_serial"] > old, 60)
start_node("farm", 1, 60, "pi")
finish(
    until(lambda: in_force("fay"), 45),
    "the order is in force at both gateways",
    f"Ana at Hall has {in_force('ana')}, and Fay at Farm {in_force('fay')}",
)
