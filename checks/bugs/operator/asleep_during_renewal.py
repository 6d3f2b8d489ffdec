"""A hub's key is replaced as plans.md says, while a neighbour with only a link to it is switched off. Once that is back, it must get the plan,
or one of the two must list why their link is down."""

import shutil
import time

from apps import app, lines, page, resident
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, stop, until

region(gateway("hub", 0), gateway("east", 1), link("east", "hub"))
resident("operator", "hub")
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
hub = start_node("hub", 0, within_s=15, of="sites")
page("operator", 0)
assert until(lambda: lines("operator", "status")[0]["gateway"], 15)
harbor("region", "keys", "cove.toml", "cove", *([] if CONTROL else ["--renew", "hub"]))
serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
app("operator", "--region", "cove/region.plan", "publish", must=False)
time.sleep(20)
stop(hub)
shutil.copytree("cove/nodes/hub", "sites/nodes/hub", dirs_exist_ok=True)
node("hub", "sites"), node("east", "sites")
assert until(lambda: node_status(0) and node_status(1), 10)
has_plan = until(lambda: node_status(1)["plan_serial"] == serial, 90)
problems = node_status(0)["problems"] + node_status(1)["problems"]
finish(
    has_plan or problems,
    "the neighbour takes up the plan, or a problem is listed",
    f"it has the plan: {has_plan}; link up: {node_status(1)['node']['links'][0]['up']}; problems at both: {problems}",
)
