"""A node gets a fresh copy of its folder, as from a new Pi kit, and one more plan is published between the making of the copy and
its installing. The node then forgets each link and address that it knows from a plan, and never dials one that a later plan adds.

1. The operator signs and publishes plan 2, and copies the folder of `isle` for the installer.
2. Plan 3 adds the node `farm`, which `isle` dials. It is published, and the link comes up.
3. The installer puts the copy on `isle`, and restarts it. It runs its own copy of plan 3, as documented.
4. The link, which is `farm`'s only way to the others, must come up again. Plan 4 is published in case that helps.
In the control, `isle` is restarted with the files that it had."""

import shutil

from apps import app, resident
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, stop, until

FILES = "node.toml", "node.key", "region.plan"


def publish():
    harbor("region", "keys", "cove.toml", "cove")
    serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
    app("operator", "--region", "cove/region.plan", "publish")
    assert until(lambda: all(node_status(i)["plan_serial"] == serial for i in range(2)), 60)


def is_up():
    return any(it["up"] and it["peer"] == "farm" for it in node_status(1)["node"]["links"])


region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
resident("operator", "town")
town, isle = node("town", "sites"), node("isle", "sites")
assert until(lambda: node_status(0) and node_status(1), 20)
publish()
shutil.copytree("cove/nodes/isle", "kit")

open("cove.toml", "a").write(gateway("farm", 2) + link("isle", "farm"))
publish()
shutil.copytree("cove/nodes/farm", "sites/nodes/farm")
node("farm", "sites")
assert until(is_up, 40)

stop(isle)
for name in () if CONTROL else FILES:
    shutil.copy(f"kit/{name}", "sites/nodes/isle")
start_node("isle", 1, within_s=20, of="sites")
at_once = until(is_up, 30)
publish()
later = until(is_up, 30)
problems = [f"{it['part']} {it['name']}: {it['cause']}" for it in node_status(1)["problems"]]
finish(
    at_once and later,
    "the link to farm is up after the restart, and after the next plan",
    f"after the restart: {at_once}; after the next plan: {later}; problems: {problems}",
)
