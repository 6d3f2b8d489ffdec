"""A stick has more photos for Ben than a small node has room for, and `import` says to import it again later. Ben collects his mail between imports.
He must get all the photos in the end, though each import begins with those that he already has."""

import os
import time

from apps import app, lines, resident
from nodes import node, node_status, start_node
from regions import gateway
from rig import BASE, CONTROL, finish, harbor, kill, spawn, until

open("cove.toml", "w").write('name = "cove"\n' + gateway("town", 0) + gateway("isle", 1, storage_mib=16))
harbor("region", "keys", "cove.toml", "cove")
harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable")
ana, ben = resident("ana", "town"), resident("ben", "isle")
town = start_node("town", 0, within_s=10)
for _ in range(4):
    open("photo", "wb").write(os.urandom(3_000_000))
    app("ana", "send", "--to", ben, "--file", "photo")
os.mkdir("stick")
harbor("export", "cove/nodes/town/node.toml", "stick", "--to", "isle")
kill(town), node("isle")
assert until(lambda: node_status(1), 10)
counts = []
while len(counts) < 6 and 4 not in counts:
    done = harbor("import", "cove/nodes/isle/node.toml", "stick", must=False)
    if CONTROL:  # The operator deletes each file that the import did not complain of.
        [
            os.remove("stick/" + it)
            for it in os.listdir("stick")
            if it.endswith(".bundles") and it not in done.stderr
        ]
    phone = spawn("ben", "app", "--folder", "ben", "--port", BASE + 15)
    time.sleep(8)
    counts.append(sum(it["state"] == "received" for it in lines("ben", "list", ana)))
    kill(phone)
    time.sleep(5)
finish(
    4 in counts,
    "all 4 photos are shown within 6 imports",
    f"after each import he has {counts}; the last said: {done.stderr}",
)
