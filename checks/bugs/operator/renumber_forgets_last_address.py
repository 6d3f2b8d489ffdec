"""A hub has moved once, by a published plan. One plan then removes an unrelated link (--renumber) and mistypes the hub's address. The neighbour must still dial
the address at which the link last came up. The control removes no link."""

import shutil

from apps import publish, resident
from nodes import node, node_status
from regions import gateway, link, sign
from rig import BASE, CONTROL, finish, harbor, stop, until
from sites import runs_newest


def write(port, with_farm, *more):
    parts = [gateway("hub", 0, address=f"127.0.0.1:{BASE + port}"), gateway("east", 1), gateway("farm", 2)]
    links = [link("farm", "east")] * with_farm + [link("east", "hub"), link("farm", "hub")]
    open("cove.toml", "w").write('name = "cove"\n' + "".join(parts + links))
    harbor("region", "keys", "cove.toml", "cove"), sign(*more)


def is_up():
    return node_status(1) and any(it["up"] for it in node_status(1)["node"]["links"])


write(0, True)
shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "hub")
hub, _ = node("hub", "sites"), node("east", "sites")
assert until(is_up, 30)
write(12, True)
assert publish("operator").returncode == 0 and until(lambda: runs_newest("hub") and runs_newest("east"), 60)
stop(hub)
shutil.copytree("cove/nodes/hub", "sites/nodes/hub", dirs_exist_ok=True)
assert until(lambda: not is_up(), 30)
hub = node("hub", "sites")
assert until(is_up, 60)
write(13, CONTROL, "--renumber")
assert publish("operator").returncode == 0 and until(lambda: runs_newest("hub") and runs_newest("east"), 60)
stop(hub)
assert until(lambda: not is_up(), 30)
node("hub", "sites")
write(12, CONTROL)
assert publish("operator").returncode == 0
is_mended = until(lambda: runs_newest("east") and is_up(), 70)
finish(
    is_mended,
    "the link comes up where it last did, and the mending plan crosses",
    f"up: {is_up()}; east has the plan: {runs_newest('east')}; it lists {node_status(1)['problems']}",
)
