"""The clocks of an alerter and of their gateway are both two hours slow. An alert that lasts one hour must be in force for a resident at the next
gateway, whose clocks are right. Needs libfaketime. (CONTROL: all clocks are right.)"""

from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, spawn, until

slow = wrong_clock("+0" if CONTROL else "-2h")
region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "hall"))
sign()
app("desk", "--region", "cove/region.plan", "card"), resident("ana", "quay")
spawn("hall", "node", "cove/nodes/hall/node.toml", env=slow), node("quay")
assert until(lambda: node_status(0) and node_status(1), 20)
page("ana", 0)
app("desk", "alert", "send", "Stay indoors", "--hours", 1, env=slow)


def states():
    return [alert["state"] for alert in lines("ana", "alert", "list")]


finish(
    until(lambda: states() in (["current"], ["unsure"]), 45),
    "an alert that is seconds old is current or unsure",
    f"Ana has {states()}",
)
