"""A node was added by a published plan. Later the operator copies a newer plan to its neighbour and reloads, as plans.md offers.
The link to the added node must still be dialled."""

import shutil
import signal

from apps import app, page, resident, send
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, kill, until

region(gateway("town", 0))
ana = resident("ana", "town")
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
town = start_node("town", 0, within_s=10, of="sites")


def newest(*nodes):
    serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
    return lambda: all((node_status(i) or {}).get("plan_serial") == serial for i in nodes)


open("cove.toml", "a").write(gateway("isle", 1) + link("town", "isle"))
harbor("region", "keys", "cove.toml", "cove")
is_taken = newest(0, 1)
shutil.copytree("cove/nodes/isle", "sites/nodes/isle")
isle = node("isle", "sites")
app("ana", "--region", "cove/region.plan", "publish")
assert until(is_taken, 40)
ben = resident("ben", "isle")
page("ben", 0)
assert send("ana", ben, "before", "delivered", 40)

harbor("region", "alerter", "cove.toml", "County", ana)  # Any later change will do.
is_taken = newest(0, 1)
if CONTROL:
    app("ana", "--region", "cove/region.plan", "publish")
else:
    shutil.copy("cove/region.plan", "sites/nodes/town/region.plan")
    town.send_signal(signal.SIGHUP)
assert until(is_taken, 40)
# The link drops for a moment.
kill(isle)
start_node("isle", 1, within_s=10, of="sites")
ok = until(lambda: all(it["up"] for it in node_status(0)["node"]["links"]), 60) and send(
    "ana", ben, "after", "delivered", 60
)
status = node_status(0)
finish(
    ok,
    "the link returns, and a text crosses it",
    f"{ok}, links: {status['node']['links']}, problems: {status['problems']}",
)
