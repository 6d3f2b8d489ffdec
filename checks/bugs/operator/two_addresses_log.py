"""A published plan gives a neighbour a new address, and that neighbour is then down for a minute. The fault must be logged once for each cause, not at every dial."""

import shutil
import time

from apps import app, resident
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
resident("ana", "isle")
shutil.copytree("cove/nodes", "sites/nodes")
start_node("isle", 1, within_s=10, of="sites")
text = (
    open("cove.toml")
    .read()
    .replace(f'address = "127.0.0.1:{BASE}"', f'address = "127.0.0.1:{BASE if CONTROL else BASE + 10}"')
)
open("cove.toml", "w").write(text)
serial = int(harbor("region", "sign", "cove.toml", "cove").stdout.split()[2].rstrip("."))
app("ana", "--region", "cove/region.plan", "publish")
assert until(lambda: node_status(1)["plan_serial"] == serial, 40)
time.sleep(60)
count = open("isle.log").read().split("reloaded")[1].count("cannot dial")
finish(count <= 2, "at most one line for each of the two addresses", f"{count} lines in 60 s")
