"""From a folder that lacks a revocation, the operator makes a spare key. Its plan is refused, and they follow the remedy that publish and plans.md give:
copy the newest plan in, sign and publish. Either that must say that the spare on the stick is void, or the spare must work when the key is lost.
The app that published must also still take plans. In the control the folder is up to date."""

import os
import shutil

from apps import publish, resident
from nodes import start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
shutil.copytree("cove", "backup")
resident("operator", "town")
harbor("region", "revoke", "cove.toml", "isle"), sign()
shutil.copytree("cove/nodes", "sites/nodes")
start_node("town", 0, within_s=30, of="sites")

if not CONTROL:
    shutil.rmtree("cove"), os.rename("backup", "cove")
harbor("region", "spare-key", "cove", "spare.key")
if publish("operator").returncode != 0:
    shutil.copy("sites/nodes/town/data/spare/region.plan", "cove/region.plan")
signed = sign(must=False)
again = publish("operator")
if again.returncode != 0:
    resident("other", "town")
    assert publish("other").returncode == 0
os.remove("cove/operator.key")
rescue = harbor("region", "replace-key", "cove", "--spare", "spare.key", must=False)
is_told = "spare" in signed.stdout + signed.stderr
finish(
    again.returncode == 0 and (is_told or rescue.returncode == 0),
    "the remedy works, and the spare either works or is called void",
    f"sign said {signed.stdout + signed.stderr!r}; publish from the same app said {again.stdout + again.stderr!r}; "
    f"with the key lost, replace-key --spare says {rescue.stdout + rescue.stderr!r}",
)
