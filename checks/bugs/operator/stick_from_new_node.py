"""A stick from a newly added node carries both its mail and the plan that adds it. One import must take both, and not call the mail revoked or forged."""

import os
import shutil

from apps import lines, resident, send
from nodes import node, node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish, harbor, until

region(gateway("town", 0))
ben = resident("ben", "town")
shutil.copytree("cove/nodes", "sites/nodes")
open("cove.toml", "a").write(gateway("isle", 1))
harbor("region", "keys", "cove.toml", "cove")
harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable")
resident("ana", "isle")
isle = start_node("isle", 1, within_s=10)
assert send("ana", ben, "Trapped upstairs", "saved", 10, "--emergency")
os.mkdir("stick")
harbor("export", "cove/nodes/isle/node.toml", "stick", "--to", "town", "--all")
isle.kill()
home = "cove" if CONTROL else "sites"
node("town", home)
assert until(lambda: node_status(0), 10)
done = harbor("import", f"{home}/nodes/town/node.toml", "stick", must=False)
shown = until(lambda: lines("ben", "list"), 40)
finish(
    done.returncode == 0 and shown,
    "exit 0, and the text is shown",
    f"exit {done.returncode}, shown: {bool(shown)}, {done.stdout} {done.stderr}",
)
