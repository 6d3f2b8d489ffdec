"""A stick has more photos for Ben than a small node has room for, so `import` says to import it again later. Before Ben collects any, somebody deletes the node's file that holds one of them.
He collects his mail between further imports, and must have all the photos once one exits with 0. In the control, nothing is deleted."""

import glob
import os
import time

from rig import app, finish, gateway, harbor, lines, node, node_status, page, resident, until

CONTROL = os.environ.get("CONTROL")
open("cove.toml", "w").write('name = "cove"\n' + gateway("town", 0) + gateway("isle", 1, storage_mib=16))
harbor("region", "keys", "cove.toml", "cove")
harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable")
ana, ben = resident("ana", "town"), resident("ben", "isle")
town = node("town")
assert until(lambda: node_status(0), 30)
for _ in range(4):
    open("photo", "wb").write(os.urandom(3_000_000))
    app("ana", "send", "--to", ben, "--file", "photo")
os.mkdir("stick")
harbor("export", "cove/nodes/town/node.toml", "stick", "--to", "isle")
town.kill(), town.wait()
isle = node("isle")
assert until(lambda: node_status(1), 30)
assert harbor("import", "cove/nodes/isle/node.toml", "stick", must=False).returncode == 1
isle.kill(), isle.wait()
if not CONTROL:
    os.remove(max(glob.glob("cove/nodes/isle/data/*.log"), key=os.path.getsize))
node("isle")
assert until(lambda: node_status(1), 30)
page("ben", 0)
for _ in range(8):
    time.sleep(10)
    if (done := harbor("import", "cove/nodes/isle/node.toml", "stick", must=False)).returncode == 0:
        break


def shown():
    return sum(it["state"] == "received" for it in lines("ben", "list", ana))


until(lambda: shown() == 4, 30)
finish(
    shown() == 4,
    "all 4 photos are shown",
    f"he has {shown()}; the last import exited with {done.returncode}, and said {done.stdout + done.stderr}",
)
