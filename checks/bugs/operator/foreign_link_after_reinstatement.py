"""Two gateways are joined through another make of bundle node. One is stolen, revoked, and later reinstated with a new key and its new files, as plans.md says.
The link must come up again. In the control its key is only renewed."""

import shutil

from apps import app, resident
from nodes import node, node_status, start_node
from regions import gateway, link, region, sign
from relay import Relay
from rig import BASE, CONTROL, finish, harbor, kill, until


def publish():
    sign()
    app("operator", "--region", "cove/region.plan", "publish")
    newest = open("cove/region.plan", "rb").read()
    assert until(lambda: open("sites/nodes/quay/data/spare/region.plan", "rb").read() == newest, 90)


def is_up():
    return node_status(0)["node"]["links"][0]["up"]


region(gateway("quay", 0), gateway("isle", 1), link("quay", "isle"))
relay, whole = Relay(BASE + 13), open("cove.toml").read()
relay.stand_in("quay", "isle")
shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "quay"), node("quay", "sites")
isle = node("isle", "sites")
assert until(lambda: node_status(0) and node_status(1) and is_up(), 60)
kill(isle)
if CONTROL:
    harbor("region", "keys", "cove.toml", "cove", "--renew", "isle")
else:
    harbor("region", "revoke", "cove.toml", "isle"), publish()
    open("cove.toml", "w").write(whole)
    harbor("region", "keys", "cove.toml", "cove")
publish()
relay.stand_in("quay", "isle")
shutil.copytree("cove/nodes/isle", "new/nodes/isle")
start_node("isle", 1, within_s=30, of="new")
finish(
    until(is_up, 45),
    "the link is up",
    f"up: {is_up()}; the nodes list {[node_status(i)['problems'] for i in range(2)]}",
)
