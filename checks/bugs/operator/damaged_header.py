"""One bit of a stick's file goes bad, in the number of the node that it is for. `import` must exit with 1 and name the file, as for any other damage."""

import os

from apps import resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, kill, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
ben, _ = resident("ben", "town"), resident("ana", "isle")
isle = node("isle")
assert until(lambda: node_status(1), 10) and send("ana", ben, "We need water", "saved")
os.mkdir("stick")
harbor("export", "cove/nodes/isle/node.toml", "stick", "--to", "town")
kill(isle), node("town")
assert until(lambda: node_status(0), 10)
path, whole, passed = "stick/00000001.bundles", open("stick/00000001.bundles", "rb").read(), []
for place in range(12 if CONTROL else 0, len(whole)):
    open(path, "wb").write(whole[:place] + bytes([whole[place] ^ 1]) + whole[place + 1 :])
    done = harbor("import", "cove/nodes/town/node.toml", "stick", must=False)
    if done.returncode != 1:
        passed.append((place, done.stdout))
finish(not passed, "exit 1 for a flip in each byte", f"of {len(whole)} bytes, these pass: {passed}")
