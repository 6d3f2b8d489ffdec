"""A channel loses a member, with `--renumber`, while a radio node is switched off. Every node is restarted, as plans.md says.
The radio node must get the plan by radio, or `sign` must say that it needs the plan by hand."""

import shutil
import time

from apps import app, lines, resident, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, harbor, stop, until

Air(BASE + 12)
radio, NAMES = modem(tcp=f"127.0.0.1:{BASE + 12}"), ("town", "mill", "hill")


def parts(members):
    nodes = [
        gateway(name, i, kind="radio" if name == "hill" else "gateway") + radio * (name in members)
        for i, name in enumerate(NAMES)
    ]
    return [*nodes, link("mill", "town"), channel(*members)]


region(*parts(NAMES))
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
ana, _ = resident("ana", "town"), resident("ben", "hill")
nodes = [node(name, "sites") for name in NAMES[:2]]
assert until(lambda: node_status(0) and node_status(1), 10)
open("cove.toml", "w").write('name = "cove"\n' + "".join(parts(NAMES if CONTROL else ["town", "hill"])))
signed = harbor("region", "sign", "cove.toml", "cove", "--renumber")
if "hill" in signed.stdout + signed.stderr:
    finish(not CONTROL, "sign names the node", signed.stdout + signed.stderr)
serial = int(signed.stdout.split()[2].rstrip("."))
app("ana", "--region", "cove/region.plan", "publish")
assert until(lambda: all(node_status(i)["plan_serial"] == serial for i in (0, 1)), 40)
for each in nodes:
    stop(each)
time.sleep(3)
nodes = [node(name, "sites") for name in NAMES]
assert until(lambda: all(map(node_status, range(3))), 10)
assert send("ben", ana, "Trapped upstairs", "saved", 10, "--emergency")
has_plan = until(lambda: node_status(2)["plan_serial"] == serial, 330)
is_shown = bool(until(lambda: lines("ana", "list"), 30))
finish(
    has_plan and is_shown,
    "the radio node takes up the plan, and its emergency arrives",
    f"it has the plan: {has_plan}; shown: {is_shown}; town drops {node_status(0)['node']['radio']['drops']}",
)
