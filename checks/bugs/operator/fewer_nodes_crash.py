"""The operator's key is replaced from a folder whose plan lacks a node that was added later, as after
a theft in which the thief added one. Nodes take such a plan by design, and those that have heard the added node by radio must keep running.

1. The gateway `town` and the radio node `hill` share a channel. The operator's folder is copied.
2. A later plan adds the radio node `farm`, whose health report reaches `town` within two minutes.
3. `replace-key --overrule` is run on the copy, and its plan is published.
4. The operator runs `watch --once` to see who has it.
In the control, `replace-key` is run on the newest folder."""

import json
import shutil

from apps import app, resident
from nodes import node, node_status
from regions import gateway
from rig import BASE, CONTROL, finish, harbor, spawn, until

NAMES = ["town", "hill", "farm"]


def write(path, names):
    nodes = "".join(
        gateway(name, i, kind="radio" if i else "gateway")
        + f'[[node.modem]]\nchannel = "bay"\ntcp = "127.0.0.1:{BASE + 10 + i}"\n'
        for i, name in enumerate(names)
    )
    open(path, "w").write(
        f'name = "cove"\n{nodes}[[channel]]\nname = "bay"\nmodem = "ideal"\nrate_bps = 20000\nframe_bytes = 200\n'
        f"overhead_ms = 10\nduty = 1.0\nmembers = {json.dumps(names)}\n"
    )


def sign(names):
    write("cove.toml", names)
    harbor("region", "keys", "cove.toml", "cove")
    return harbor("region", "sign", "cove.toml", "cove")


def publish(folder, done):
    serial = int(done.stdout.split()[2].rstrip("."))
    app("operator", "--region", f"{folder}/region.plan", "publish")
    return lambda: all((node_status(i) or {}).get("plan_serial") == serial for i in range(2))


write("air.toml", NAMES)
spawn("air", "region", "air", "air.toml")
sign(NAMES[:2])
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
shutil.copytree("cove", "earlier")
resident("operator", "town")
nodes = {name: node(name, "sites") for name in NAMES[:2]}
assert until(lambda: node_status(0) and node_status(1), 20)
has_spread = publish("cove", sign(NAMES))
shutil.copytree("cove/nodes/farm", "sites/nodes/farm")
node("farm", "sites")
assert until(has_spread, 60) and until(lambda: node_status(0)["node"]["health"]["heard"] == 3, 300)

folder = "cove" if CONTROL else "earlier"
has_spread = publish(folder, harbor("region", "replace-key", folder, "--spare", "spare.key", "--overrule"))


def stopped():
    return [name for name, child in nodes.items() if child.poll() is not None]


until(lambda: stopped() or has_spread(), 60)
harbor("watch", folder, "--once", must=False)
until(stopped, 5)
panics = [
    text[text.find("panicked") :].split("\n")[:2]
    for name in stopped()
    for text in [open(name + ".log").read()]
]
finish(
    not stopped() and has_spread(), "both nodes run the new plan", f"these have stopped: {stopped()} {panics}"
)
