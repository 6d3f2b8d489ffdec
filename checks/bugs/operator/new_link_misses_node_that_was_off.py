"""A farm's only link is dialled by a hub. While the farm is off, the hub is stolen and revoked, and the farm gets a new link, which it dials, to the town.
Once back, it must get the plan, as the town has its address. In the control the town is the end that dials."""

import shutil

from apps import publish, resident
from nodes import node_status, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until
from sites import runs_newest

region(gateway("town", 0), gateway("hub", 1), gateway("farm", 2), link("hub", "town"), link("hub", "farm"))
shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "town")
start_node("town", 0, within_s=30, of="sites")
harbor("region", "revoke", "cove.toml", "hub")
open("cove.toml", "a").write(link("town", "farm") if CONTROL else link("farm", "town")), sign()
assert publish("operator").returncode == 0 and until(lambda: runs_newest("town"), 60)
start_node("farm", 2, within_s=30, of="sites")
finish(
    until(lambda: runs_newest("farm"), 75),
    "the farm gets the plan",
    f"it has it: {runs_newest('farm')}; the town lists {node_status(0)['problems']}, and the farm {node_status(2)['problems']}",
)
