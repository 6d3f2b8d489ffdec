"""Three gateways are joined by IP, the first two through another make of bundle node. A fourth is cut off, and the second and third each hold a text for it.
An export at the first must take both. In the control the link is an ordinary one."""

import os
import re
import time

from apps import resident, send
from nodes import node, node_status
from regions import gateway, link, region
from relay import Relay
from rig import BASE, CONTROL, finish, harbor, until

names = ["quay", "isle", "hall", "far"]
region(
    *map(gateway, names, range(4)),
    link("quay", "isle"),
    link("isle", "hall"),
    link("hall", "far").replace("wifi", "fiber"),
)
cards = {name: resident("at-" + name, name) for name in names}
if not CONTROL:
    Relay(BASE + 13).stand_in("quay", "isle")
node("quay"), node("isle"), node("hall")
assert until(lambda: all(map(node_status, range(3))), 30)
assert until(lambda: all(it["up"] for it in node_status(1)["node"]["links"]), 30)
assert all(send("at-" + name, cards["far"], "Are you safe?", "saved") for name in ["isle", "hall"])
time.sleep(10)
os.mkdir("stick")
done = harbor("export", "cove/nodes/quay/node.toml", "stick", "--to", "far", "--all", must=False)
count = int(re.search(r"Exported (\d+)", done.stdout)[1])
finish(
    done.returncode == 0 and count >= 2,
    "exit 0, with both texts",
    f"exit {done.returncode}: {done.stdout} {done.stderr}",
)
