"""new_link_misses_node_that_was_off, in a region that was upgraded: its nodes still have the node.toml that 0.3.0 wrote, which lacks `for_plan`. While a farm is
off, its hub is revoked, and it gets a new link, which it dials, to the town. Once back, it must get the plan. In the control the files are this release's."""

import re
import shutil

from apps import publish, resident
from nodes import node_status, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until
from sites import runs_newest

region(gateway("town", 0), gateway("hub", 1), gateway("farm", 2), link("hub", "town"), link("hub", "farm"))
shutil.copytree("cove/nodes", "sites/nodes")
for name in [] if CONTROL else ["town", "farm"]:
    text = open(f"sites/nodes/{name}/node.toml").read()
    open(f"sites/nodes/{name}/node.toml", "w").write(re.sub(r"for_plan = .*\n", "", text))
resident("operator", "town")
start_node("town", 0, within_s=30, of="sites")
harbor("region", "revoke", "cove.toml", "hub")
open("cove.toml", "a").write(link("farm", "town")), sign()
assert publish("operator").returncode == 0 and until(lambda: runs_newest("town"), 60)
start_node("farm", 2, within_s=30, of="sites")
finish(
    until(lambda: runs_newest("farm"), 75),
    "the farm gets the plan",
    f"it has it: {runs_newest('farm')}; the town lists {node_status(0)['problems']}, and the farm {node_status(2)['problems']}",
)
