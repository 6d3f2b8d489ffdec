"""A plan renews a hub's key. It is copied to the hub, which is reloaded, as plans.md allows in place of publishing. It must spread, as a published one does. The control publishes it."""

import shutil
import signal

from apps import publish, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until
from sites import runs_newest

region(gateway("hub", 0), gateway("east", 1), gateway("west", 2), link("east", "hub"), link("west", "east"))
shutil.copytree("cove/nodes", "sites/nodes")
resident("operator", "east")
hub, _ = node("hub", "sites"), node("east", "sites")
assert until(lambda: node_status(0) and node_status(1) and node_status(0)["node"]["links"][0]["up"], 30)
harbor("region", "keys", "cove.toml", "cove", "--renew", "hub"), sign()
if CONTROL:
    publish("operator")
else:
    shutil.copy("cove/region.plan", "sites/nodes/hub/region.plan"), hub.send_signal(signal.SIGHUP)
finish(until(lambda: runs_newest("east"), 45), "east gets the plan", str(node_status(0)["problems"]))
