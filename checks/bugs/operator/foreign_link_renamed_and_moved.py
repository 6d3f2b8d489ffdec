"""Two gateways are joined through another make of bundle node. The operator tidies the list of links, so that this one has a new name and a new place, signs with
--renumber and publishes. The link must come up again. In the control it keeps its name."""

import shutil
import time

from apps import app, resident
from nodes import node, node_status
from regions import gateway, link, region
from relay import Relay
from rig import BASE, CONTROL, finish, harbor, until
from sites import runs_newest


def is_up():
    return node_status(0)["node"]["links"][0]["up"]


nodes = gateway("quay", 0) + gateway("isle", 1) + gateway("hall", 2)
foreign, other = link("quay", "isle"), link("hall", "isle")
region(nodes, foreign, other)
Relay(BASE + 13).stand_in("quay", "isle")
shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "quay"), node("quay", "sites"), node("isle", "sites")
assert until(lambda: node_status(0) and node_status(1) and is_up(), 30)
open("cove.toml", "w").write(
    'name = "cove"\n' + nodes + other + (foreign if CONTROL else foreign.replace("quay-isle", "satellite"))
)
harbor("region", "sign", "cove.toml", "cove", "--renumber")
app("operator", "--region", "cove/region.plan", "publish")
assert until(lambda: runs_newest("quay") and runs_newest("isle"), 90)
time.sleep(10)
finish(
    until(is_up, 45),
    "the link is up",
    f"up: {is_up()}; the nodes list {[node_status(i)['problems'] for i in range(2)]}",
)
