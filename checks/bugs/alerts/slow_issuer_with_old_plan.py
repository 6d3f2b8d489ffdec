"""As issuer_and_gateway_slow, but the plan is older than the slow clocks read, so only the next gateway's clock shows that they are slow.
Needs libfaketime. (CONTROL: those clocks are right.)"""

from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node, node_status
from regions import gateway, link
from rig import CONTROL, finish, harbor, spawn, until

slow = wrong_clock("+0" if CONTROL else "-2h")
yesterday = wrong_clock("-1d")
open("cove.toml", "w").write(
    'name = "cove"\n' + gateway("hall", 0) + gateway("quay", 1) + link("hall", "quay")
)
harbor("region", "keys", "cove.toml", "cove")
harbor("region", "sign", "cove.toml", "cove", env=yesterday)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "hall"))
harbor("region", "sign", "cove.toml", "cove", env=yesterday)
app("desk", "--region", "cove/region.plan", "card"), resident("ana", "quay")
spawn("hall", "node", "cove/nodes/hall/node.toml", env=slow), node("quay")
# The hall has the quay's health report, and so its clock too.
assert until(lambda: (status := node_status(0)) and status["node"]["health"]["heard"] == 2, 60)
page("ana", 0)
app("desk", "alert", "send", "Stay indoors", "--hours", 1, env=slow)


def states():
    return [alert["state"] for alert in lines("ana", "alert", "list")]


finish(
    until(lambda: states() in (["current"], ["unsure"]), 45),
    "an alert that is seconds old is current or unsure",
    f"Ana has {states()}",
)
