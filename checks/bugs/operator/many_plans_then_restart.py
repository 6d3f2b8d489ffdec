"""A script lists 17 dispatchers, and signs and publishes after each. The last plan also revokes a node. The gateway is stopped cleanly
a few seconds later, and started again. It must take up the newest plan, which `publish` said that it has. In the control there are 10 plans."""

import shutil
import time

from apps import app, resident
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, stop, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "town")
cards = [resident(f"desk{i}", "town") for i in range(10 if CONTROL else 17)]
town = start_node("town", 0, within_s=20, of="sites")
for i, card in enumerate(cards):
    harbor("region", "desk", "cove.toml", f"Desk {i}", card)
    if card == cards[-1]:
        harbor("region", "revoke", "cove.toml", "isle")
    serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
    app("operator", "--region", "cove/region.plan", "publish")
time.sleep(4)
stop(town), node("town", "sites")
assert until(lambda: node_status(0), 20)
is_taken = until(lambda: node_status(0)["plan_serial"] == serial, 45)
finish(
    is_taken,
    f"plan {serial}",
    f"plan {node_status(0)['plan_serial']}, with the problems {node_status(0)['problems']}",
)
