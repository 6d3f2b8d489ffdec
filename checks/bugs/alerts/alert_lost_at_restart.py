"""The operator publishes a plan with a new alerter, who issues a warning at once. `alert send` exits 0, and the gateway then restarts.
Right: it still has the warning. (Control: the warning comes 20 s after the plan.)"""

import shutil
import time

from apps import app, lines, page, resident
from nodes import node_status
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, kill, spawn, until

region(gateway("hall", 0))
shutil.copytree("cove/nodes/hall", "installed")
hall = spawn("hall", "node", "installed/node.toml")
assert until(lambda: node_status(0), 10)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "hall")), sign()
resident("ana", "hall")
app("desk", "--region", "cove/region.plan", "publish")
time.sleep(20 if CONTROL else 0)
app("desk", "alert", "send", "Leave the lower town now")
kill(hall)
spawn("hall", "node", "installed/node.toml")
assert until(lambda: node_status(0), 10)
page("ana", 0)
got = until(lambda: lines("ana", "alert", "list"), 40)
finish(bool(got), "a resident sees the warning", f"they see {len(got)} alerts")
