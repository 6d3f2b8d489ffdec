"""A dispatcher is listed after the folder's backup, and revoked when their laptop is stolen. The operator's folder is lost and restored, and replace-key is run
without --overrule. Then a region file that still lists that dispatcher is signed. The stolen identity must not get calls. The control keeps the folder."""

import os
import shutil
import time

from apps import app, lines, page, publish, resident
from nodes import node, node_status
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until
from sites import runs_newest

region(gateway("town", 0))
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "town")), sign()
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree("cove", "backup")
harbor("region", "desk", "cove.toml", "Stolen", resident("stolen", "town")), sign()
listed = open("cove.toml").read()
harbor("region", "revoke", "cove.toml", "Stolen", "--desk"), sign()
shutil.copytree("cove/nodes", "sites/nodes")
node("town", "sites")
resident("operator", "town"), resident("ana", "town")
assert until(lambda: node_status(0), 30)

if not CONTROL:
    shutil.rmtree("cove"), os.rename("backup", "cove")
open("cove.toml", "w").write(listed)
for step in (
    lambda: harbor("region", "replace-key", "cove", "--spare", "spare.key", must=False),
    lambda: publish("operator"),
    lambda: sign(must=False),
    lambda: publish("operator"),
):
    if (done := step()).returncode != 0:
        finish(True, "one of the steps is refused", done.stderr)
    assert "passes it on" not in done.stdout or until(lambda: runs_newest("town"), 60)
page("stolen", 0), page("ana", 1)
until(lambda: lines("stolen", "status")[0]["me"]["is_desk"], 20), time.sleep(3)
app("ana", "call", "--until", "saved", "The water is in the house")
calls = until(lambda: [it["text"] for it in lines("stolen", "calls")], 40)
finish(False, "one of the steps is refused", f"all exit with 0, and the revoked dispatcher reads {calls}")
