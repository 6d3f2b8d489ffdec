"""A running node's folder is backed up. A stick then has more mail for Ben than the node has room for, so `import` says to import it again later.
Before Ben collects any, the backup is copied over the folder. He collects his mail between further imports, and must have all of it once one exits
with 0. In the control, nothing is copied back."""

import os
import shutil

from apps import app, lines, page, resident, send
from nodes import start_node
from regions import gateway
from rig import CONTROL, finish, harbor, kill, stop, until
from sticks import import_the_rest

DATA = "cove/nodes/isle/data"
open("cove.toml", "w").write('name = "cove"\n' + gateway("town", 0) + gateway("isle", 1, storage_mib=16))
harbor("region", "keys", "cove.toml", "cove")
harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable")
ana, ben, cai = resident("ana", "town"), resident("ben", "isle"), resident("cai", "isle")
town = start_node("town", 0, within_s=30)
assert send("ana", ben, "The road is open", "saved")
for _ in range(4):
    open("photo", "wb").write(os.urandom(3_000_000))
    app("ana", "send", "--to", ben, "--file", "photo")
os.mkdir("stick")
harbor("export", "cove/nodes/town/node.toml", "stick", "--to", "isle")
kill(town)
isle = start_node("isle", 1, within_s=30)
assert send("cai", ben, "Hello", "saved")
shutil.copytree(DATA, "backup", ignore=shutil.ignore_patterns("*.sock"))
assert harbor("import", "cove/nodes/isle/node.toml", "stick", must=False).returncode == 1
stop(isle)
if not CONTROL:
    shutil.copytree("backup", DATA, dirs_exist_ok=True)
start_node("isle", 1, within_s=30)
page("ben", 0)
done = import_the_rest()


def states():
    return [it["state"] for it in lines("ben", "list", ana)]


finish(
    until(lambda: states() == ["received"] * 5, 30),
    "the text and all 4 photos are shown",
    f"he has {states()}; the last import exited with {done.returncode}, and said {done.stdout + done.stderr}",
)
