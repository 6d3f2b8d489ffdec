"""A farm has a fiber. The operator adds a Wi-Fi link between the same two nodes, and renames the fiber to
tell them apart. Once that plan is published the farm must dial the new link. In the control the first link keeps its name."""

import shutil

from apps import app, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, until

nodes, first = gateway("town", 0) + gateway("farm", 1), link("farm", "town")
region(nodes, first.replace("wifi", "fiber"))
shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "town")
node("town", "sites"), node("farm", "sites")
assert until(lambda: node_status(0) and node_status(1), 30)
old = first.replace("wifi", "fiber").replace("farm-town", "farm-town" if CONTROL else "farm fiber")
open("cove.toml", "w").write('name = "cove"\n' + nodes + old + first.replace("farm-town", "farm wifi"))
sign()
app("operator", "--region", "cove/region.plan", "publish")


def links():
    return {it["name"]: it["up"] for it in node_status(1)["node"]["links"]}


assert until(lambda: "farm wifi" in links(), 60)
finish(
    until(lambda: all(links().values()), 45),
    "both links are up",
    f"{links()}; the farm lists {node_status(1)['problems']}",
)
