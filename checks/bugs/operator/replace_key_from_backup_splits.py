"""The operator's laptop is lost. They restore a backup that lacks a revocation, run replace-key with the spare, and publish at a shelter that is cut off for now,
and has also missed the revocation. The rest of the network refuses that plan. They follow the remedy: copy the newest plan in, and sign again (which takes another replace-key).
The shelter and its apps must get the mending plan. In the control the backup is up to date."""

import os
import shutil

from apps import publish, resident
from nodes import node, node_status, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until
from sites import runs_newest

region(
    gateway("town", 0),
    gateway("shelter", 1),
    gateway("isle", 2),
    link("shelter", "town"),
    link("isle", "town"),
)
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree("cove", "backup"), shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "shelter")
harbor("region", "revoke", "cove.toml", "isle"), sign()
shutil.copytree("cove/nodes/town", "sites/nodes/town", dirs_exist_ok=True)
start_node("shelter", 1, within_s=30, of="sites")

if not CONTROL:
    shutil.rmtree("cove"), os.rename("backup", "cove")
harbor("region", "replace-key", "cove", "--spare", "spare.key")
assert publish("operator").returncode == 0 and until(lambda: runs_newest("shelter"), 60)
node("town", "sites")
assert until(
    lambda: node_status(0) and (runs_newest("town") or "refused" in str(node_status(0)["problems"])), 60
)
signed = None
if not runs_newest("town"):
    shutil.copy("sites/nodes/town/data/spare/region.plan", "cove/region.plan")
    signed = sign(must=False)
    if signed.returncode != 0:
        harbor("region", "replace-key", "cove", "--spare", "spare.key"), sign()
    resident("other", "town")
    assert publish("other").returncode == 0
is_mended = until(lambda: runs_newest("town") and runs_newest("shelter"), 60)
finish(
    is_mended,
    "both nodes run the mending plan",
    f"the remedy's sign said {signed and signed.stderr!r}; town has it: {runs_newest('town')}; the shelter: {runs_newest('shelter')}, and lists {node_status(1)['problems']}",
)
