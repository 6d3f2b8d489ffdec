"""The operator corrects a link's name in the region file, signs, and publishes. The link must go on carrying mail, or `sign` must refuse."""

import shutil
import time

from apps import app, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
ana, ben = resident("ana", "isle"), resident("ben", "town")
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
node("town", "sites"), node("isle", "sites")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ben", 0)
assert send("ana", ben, "before")

if not CONTROL:
    text = open("cove.toml").read().replace('name = "isle-town"', 'name = "Causeway Wi-Fi"')
    open("cove.toml", "w").write(text)
first = node_status(0)["plan_serial"]
signed = harbor("region", "sign", "cove.toml", "cove", must=False)
if signed.returncode != 0:
    finish(not CONTROL, "the link works, or sign refuses", "sign refuses: " + signed.stderr)
app("ana", "--region", "cove/region.plan", "publish")
assert until(lambda: all(node_status(i)["plan_serial"] > first for i in (0, 1)), 40)
time.sleep(5)
ok = until(lambda: all(it["up"] for it in node_status(1)["node"]["links"]), 60) and send(
    "ana", ben, "after", "delivered", 60
)
status = node_status(1)
finish(
    ok,
    "the link is up within 60 s of the new plan, and a text crosses it",
    f"{ok}, problems: {status['problems']}",
)
