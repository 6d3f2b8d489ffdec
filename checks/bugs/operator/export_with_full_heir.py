"""An island is cut off from town, and the node that stands in for town there has a small store, which fills. The rest of the mail stays saved at the hall.
`export --all` at the hall must take all of it, or exit with 1."""

import os
import time

from apps import app, lines, resident, send
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, kill, until

region(
    gateway("shed", 0, storage_mib=64 if CONTROL else 1),
    gateway("hall", 1),
    gateway("town", 2),
    link("hall", "shed"),
    link("hall", "town").replace("wifi", "fiber"),
)
ana, ben = resident("ana", "hall"), resident("ben", "town")
island = [node("shed"), node("hall")]
assert until(lambda: node_status(1) and node_status(1)["node"]["reachable_nodes"] == 2, 20)
time.sleep(40)  # The fiber has been cut for a while.
for _ in range(4):
    open("photo", "wb").write(os.urandom(380_000))
    photo = app("ana", "send", "--to", ben, "--file", "photo", must=False)
    assert photo.returncode == 0, photo
for i in range(10):
    assert send("ana", ben, f"Text {i}", "saved")
time.sleep(45)
os.mkdir("stick")
done = harbor("export", "cove/nodes/hall/node.toml", "stick", "--to", "town", "--all", must=False)
for each in island:
    kill(each)
start_node("town", 2, within_s=10)
harbor("import", "cove/nodes/town/node.toml", "stick")


def shown():
    return [it for it in lines("ben", "list", ana) if it["state"] == "received"]


until(lambda: len(shown()) == 14, 20)
photos, texts = sum(bool(it["file"]) for it in shown()), sum(not it["file"] for it in shown())
finish(
    (photos, texts) == (4, 10) or done.returncode == 1 and not CONTROL,
    "4 photos and 10 texts are shown in town",
    f"{photos} photos and {texts} texts; export exits {done.returncode}: {done.stdout}{done.stderr}",
)
