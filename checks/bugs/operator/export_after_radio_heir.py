"""With town out of reach, an emergency for it goes by radio to another cut-off gateway, which stands in for town. The sender's node still has its copy,
and an export there for town must take it, not leave it as "bound the other way"."""

import os
import time

from apps import lines, resident, send
from nodes import node, node_status, start_node
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, harbor, kill, until

Air(BASE + 12)
radio = modem(tcp=f"127.0.0.1:{BASE + 12}")
region(
    gateway("town", 0),
    gateway("hall", 1, x_km=5) + radio,
    gateway("cape", 2, x_km=6 if CONTROL else 4) + radio,
    link("hall", "town").replace("wifi", "fiber"),
    channel("hall", "cape"),
)
_, ben = resident("ana", "hall"), resident("ben", "town")
island = [node("hall"), node("cape")]
assert until(lambda: node_status(1), 20)
assert send("ana", ben, "Trapped upstairs", "saved", 10, "--emergency")
time.sleep(100)
os.mkdir("stick")
done = harbor("export", "cove/nodes/hall/node.toml", "stick", "--to", "town", must=False)
for each in island:
    kill(each)
start_node("town", 0, within_s=10)
harbor("import", "cove/nodes/town/node.toml", "stick")
shown = until(lambda: lines("ben", "list"), 60)
finish(
    shown,
    "the emergency is shown in town",
    f"shown: {bool(shown)}; export exits {done.returncode}: {done.stdout}",
)
