"""A revocation is published, and the gateway is stopped before it runs that plan (15 s, or 5 minutes with a new tuning). Its files are then installed from a folder
that lacks the revocation, and was signed later. The stolen node must stay out. The control installs no files."""

import shutil
import time

from apps import publish, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, stop, until
from sites import runs_newest

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
(
    shutil.copytree("cove", "backup"),
    shutil.copy("cove.toml", "old.toml"),
    shutil.copytree("cove/nodes", "sites/nodes"),
)
resident("operator", "town")
town, _ = node("town", "sites"), node("isle", "sites")
assert until(lambda: node_status(0), 30)
harbor("region", "revoke", "cove.toml", "isle"), sign()
time.sleep(1.1), harbor("region", "sign", "old.toml", "backup")
assert publish("operator").returncode == 0
stop(town)
if not CONTROL:
    shutil.copytree("backup/nodes/town", "sites/nodes/town", dirs_exist_ok=True)
node("town", "sites")
is_back = until(lambda: runs_newest("town"), 45)
time.sleep(5)
status = node_status(0)
is_up = status["node"]["links"][0]["up"]
finish(
    is_back and not is_up,
    "the gateway runs the revocation that it confirmed",
    f"it does: {is_back}; the stolen node's link is up: {is_up}; problems: {status['problems']}",
)
