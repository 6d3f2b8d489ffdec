"""From a folder that lacks a revocation, the operator renews another node's key. The plan is refused, and they follow plans.md: copy the newest plan in, sign, and delete a key
file that sign can't account for. That must give a plan. In the control no key is renewed."""

import os
import shutil

from apps import publish, resident
from nodes import start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor

region(gateway("town", 0), gateway("isle", 1), gateway("farm", 2), link("isle", "town"), link("farm", "town"))
shutil.copytree("cove", "backup"), shutil.copy("cove.toml", "old.toml")
resident("operator", "town")
harbor("region", "revoke", "cove.toml", "isle"), sign()
shutil.copytree("cove/nodes", "sites/nodes")
start_node("town", 0, within_s=30, of="sites")

shutil.rmtree("cove"), os.rename("backup", "cove"), os.rename("old.toml", "cove.toml")
harbor("region", "keys", "cove.toml", "cove", *([] if CONTROL else ["--renew", "farm"])), sign()
assert publish("operator").returncode == 1
shutil.copy("sites/nodes/town/data/spare/region.plan", "cove/region.plan")
harbor("region", "revoke", "cove.toml", "isle")
signed = sign(must=False)
if "node.key" in signed.stderr:
    os.remove("cove/nodes/farm/node.key")
    signed = sign(must=False)
finish(
    signed.returncode == 0 and publish("operator").returncode == 0,
    "the remedy gives a plan that the network takes",
    signed.stderr,
)
