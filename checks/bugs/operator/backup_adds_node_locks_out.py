"""A node is added after the backup. From the restored folder and region file, the operator adds another, and publishes at a shelter that is cut off for now, and has
missed the first. The rest refuse that plan. They follow plans.md: copy the newest plan in, bring the region file up to date, sign and publish.
The shelter must get the mending plan. In the control the stale plan adds no node."""

import os
import shutil

from apps import publish, resident
from nodes import node, node_status, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until
from sites import runs_newest

base = [gateway("town", 0), gateway("shelter", 1), link("shelter", "town")]
farm, mill = (gateway(name, i) + link(name, "town") for i, name in [(2, "farm"), (3, "mill")])


def write(*more):
    open("cove.toml", "w").write('name = "cove"\n' + "".join(base + list(more)))
    harbor("region", "keys", "cove.toml", "cove"), sign()


region(*base)
shutil.copytree("cove", "backup"), shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "shelter")
write(farm)
shutil.copytree("cove/nodes/town", "sites/nodes/town", dirs_exist_ok=True)
start_node("shelter", 1, within_s=30, of="sites")

shutil.rmtree("cove"), os.rename("backup", "cove")
write(*([] if CONTROL else [mill]))
assert publish("operator").returncode == 0 and until(lambda: runs_newest("shelter"), 60)
node("town", "sites")
assert until(lambda: node_status(0) and "refused" in str(node_status(0)["problems"]), 60)
shutil.copy("sites/nodes/town/data/spare/region.plan", "cove/region.plan")
write(farm, mill)
same_app = publish("operator")
resident("other", "town")
assert publish("other").returncode == 0
is_mended = until(lambda: runs_newest("town") and runs_newest("shelter"), 60)
finish(
    is_mended and same_app.returncode == 0,
    "both nodes and the app take the mending plan",
    f"town: {runs_newest('town')}; the shelter: {runs_newest('shelter')}, which lists {[it for it in node_status(1)['problems'] if 'plan' in str(it)]}; the app: {same_app.stderr!r}",
)
