"""A thief has the operator's laptop, lists their own desk, and publishes. The operator has no backup, and follows plans.md for a folder that is lost:
copy the newest plan from a node, replace-key --spare --overrule, publish. The thief must get no call, or a command must name the desk that it keeps.
In the control the thief publishes nothing."""

import os
import shutil
import time

from apps import app, lines, page, publish, resident
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until
from sites import runs_newest

region(gateway("town", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "town")), sign()
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "town"), resident("ana", "town")
card = resident("thief", "town")
start_node("town", 0, within_s=30, of="sites")
if not CONTROL:
    harbor("region", "desk", "cove.toml", "Thief", card), sign()
    assert publish("thief").returncode == 0 and until(lambda: runs_newest("town"), 60)
shutil.rmtree("cove"), os.mkdir("cove", 0o700)
shutil.copy("sites/nodes/town/data/spare/region.plan", "cove/region.plan")
replaced = harbor("region", "replace-key", "cove", "--spare", "spare.key", "--overrule")
assert publish("operator").returncode == 0 and until(lambda: runs_newest("town"), 60)
page("thief", 0), page("ana", 1), time.sleep(8)
app("ana", "call", "--until", "saved", "The water is in the house")
calls = until(lambda: [it["text"] for it in lines("thief", "calls")], 25)
said = replaced.stdout + replaced.stderr
finish(
    not calls or "Thief" in said,
    "the thief reads no call, or replace-key names their desk",
    f"the thief reads {calls}; replace-key said {said!r}",
)
