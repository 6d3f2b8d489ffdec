"""Two gateways are joined through another make of bundle node. One is stolen, revoked, and later reinstated with a new key and its new files, as plans.md says.
The link must come up again. In the control its key is only renewed."""

import os
import shutil
import time

from relay import Relay
from rig import BASE, app, finish, gateway, harbor, link, node, node_status, region, resident, until

CONTROL = os.environ.get("CONTROL") == "1"


def publish():
    time.sleep(1.1)
    harbor("region", "sign", "cove.toml", "cove")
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
isle.kill(), isle.wait()
if CONTROL:
    harbor("region", "keys", "cove.toml", "cove", "--renew", "isle")
else:
    harbor("region", "revoke", "cove.toml", "isle"), publish()
    open("cove.toml", "w").write(whole)
    harbor("region", "keys", "cove.toml", "cove")
publish()
relay.stand_in("quay", "isle")
shutil.copytree("cove/nodes/isle", "new/nodes/isle")
node("isle", "new")
assert until(lambda: node_status(1), 30)
finish(
    until(is_up, 45),
    "the link is up",
    f"up: {is_up()}; the nodes list {[node_status(i)['problems'] for i in range(2)]}",
)
