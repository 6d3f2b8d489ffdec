"""A thief has the operator's laptop, takes the desk off the list, and publishes. The operator restores a backup and follows plans.md: copy the newest plan from a
node ("do step 1 before either command"), replace-key --spare --overrule, sign a region file with their own desks, publish. A call must then be shown.
In the control they leave step 1 out."""

import os
import shutil
import time

from apps import app, lines, page, resident
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, harbor, until

KEPT = "sites/nodes/town/data/spare/region.plan"


def sign(must=True):
    time.sleep(1.1)
    return harbor("region", "sign", "cove.toml", "cove", must=must)


def publish(who):
    app(who, "--region", "cove/region.plan", "publish")
    assert until(lambda: open(KEPT, "rb").read() == open("cove/region.plan", "rb").read(), 60)


region(gateway("town", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "town")), sign()
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree("cove/nodes", "sites/nodes")
shutil.copytree("cove", "backup"), shutil.copy("cove.toml", "backup.toml")
resident("operator", "town"), resident("ana", "town"), resident("thief", "town")
start_node("town", 0, within_s=30, of="sites")
harbor("region", "revoke", "cove.toml", "Maria", "--desk"), sign(), publish("thief")

shutil.rmtree("cove"), os.rename("backup", "cove"), os.rename("backup.toml", "cove.toml")
if not CONTROL:
    shutil.copy(KEPT, "cove/region.plan")
replaced = harbor("region", "replace-key", "cove", "--spare", "spare.key", "--overrule")
signed = sign(must=False)
publish("operator")
page("maria", 0), page("ana", 1), time.sleep(8)
app("ana", "call", "--until", "waiting", "The water is in the house", must=False)
calls = until(lambda: time.sleep(1) or lines("maria", "calls"), 30)
finish(
    calls,
    "the operator's own desk is shown a call",
    f"{len(calls)} calls are shown; replace-key warned {replaced.stderr!r}; sign said {signed.stderr!r}",
)
