"""A hub's key is replaced as plans.md says, while a neighbour whose only link to it is `foreign` is switched off. Once that is back, it must get
the plan. (CONTROL: the new plan has no new key.)"""

import shutil

from nodes import node, node_status
from regions import gateway, link, region
from relay import Relay
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("hub", 0), gateway("east", 1), link("east", "hub"))
relay = Relay(BASE + 13)
relay.stand_in("east", "hub")
shutil.copytree("cove/nodes", "sites/nodes")
config = open("sites/nodes/hub/node.toml").read()
harbor("region", "keys", "cove.toml", "cove", *([] if CONTROL else ["--renew", "hub"]))
serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
shutil.copytree("cove/nodes/hub", "sites/nodes/hub", dirs_exist_ok=True)
open("sites/nodes/hub/node.toml", "w").write(config)
node("hub", "sites"), node("east", "sites")
assert until(lambda: node_status(0) and node_status(1), 20)
assert node_status(0)["plan_serial"] == serial
finish(
    until(lambda: node_status(1)["plan_serial"] == serial, 120),
    "the neighbour takes up the plan",
    f"it runs plan {node_status(1)['plan_serial']}, not {serial}, and drops {node_status(1)['node']['drops']}",
)
