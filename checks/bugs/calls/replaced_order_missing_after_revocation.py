"""Maria issues an order while Farm's link is down, and Olga's stolen laptop cancels it. The link returns for a while, and fails again. Olga is revoked, and that plan is published at both gateways.
Right, by A8: the order holds again at Farm, whose link was up long after it was issued. (CONTROL: the link is up as it is issued.)"""

import time

from apart import cables, keep_apart
from apps import app, lines, publish, resident, take_plan
from listings import alerts
from nodes import node_counts, start_first
from office import in_force
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0), gateway("farm", 1), link("hall", "farm"))
for name in "maria", "olga":
    harbor("region", "alerter", "cove.toml", name, resident(name, "hall"))
sign(), take_plan("maria", "olga"), resident("ana", "farm")
set_link = cables("hall", "farm")
keep_apart(hall=["maria", "olga"], farm=["ana"])
set_link(CONTROL), start_first("hall", "farm")
thread = lines("maria", "alert", "send", "Leave now")[0]["thread"]
assert in_force("olga") and (not CONTROL or until(lambda: in_force("ana"), 30))
app("olga", "alert", "cancel", thread)
set_link(True)
assert until(lambda: node_counts(1)["reachable_nodes"] == 2, 60)
time.sleep(10), set_link(False)
harbor("region", "revoke", "cove.toml", "olga", "--alerter"), sign(), publish("maria"), publish("ana")
finish(until(lambda: in_force("ana"), 40), "the order holds again", alerts("ana"))
