"""A link is removed with `--renumber`. The plan is copied to the node that dialled it, which is reloaded and then restarted, as plans.md says.
The node must start, as it does when the same plan is published."""

import shutil
import signal

from apps import app, resident
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, stop, until

parts = [
    gateway("town", 0),
    gateway("isle", 1),
    gateway("farm", 2),
    link("isle", "town"),
    link("isle", "farm"),
    link("farm", "town"),
]
region(*parts)
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
resident("operator", "isle")
nodes = [node(name, "sites") for name in ("town", "isle", "farm")]
assert until(lambda: all(map(node_status, range(3))), 10)
del parts[3]
open("cove.toml", "w").write('name = "cove"\n' + "".join(parts))
serial = int(harbor("region", "sign", "cove.toml", "cove", "--renumber").stdout.split()[2].rstrip("."))
if CONTROL:
    app("operator", "--region", "cove/region.plan", "publish")
else:
    shutil.copy("cove/region.plan", "sites/nodes/isle/region.plan")
    nodes[1].send_signal(signal.SIGHUP)
has_spread = until(lambda: all(node_status(i)["plan_serial"] == serial for i in range(3)), 40)
stop(nodes[1]), node("isle", "sites")
is_running = bool(until(lambda: node_status(1), 10))
finish(
    has_spread and is_running,
    "all take up the plan, and the node starts again",
    f"it spread: {has_spread}; the node runs: {is_running}; its log ends: {open('isle.log').read().splitlines()[-1]}",
)
