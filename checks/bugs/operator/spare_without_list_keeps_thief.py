"""An operator with only her key and a copy of her own honest plan makes a spare key. Later a thief adds a node, and the folder is lost. She copies
the network's plan into a new folder, and runs `replace-key`. Right, by plans.md: the thief's node goes, or she is told. (CONTROL: she had her whole folder.)"""

import os
import shutil

from nodes import node, node_status, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("quay", 0))
shutil.copytree("cove/nodes", "pi/nodes")
if not CONTROL:
    os.rename("cove", "lost"), os.mkdir("cove")
    shutil.copy("lost/operator.key", "cove"), shutil.copy("lost/region.plan", "cove")
made = harbor("region", "spare-key", "cove", "spare.key", must=False)
if "sign your region file first" in made.stderr:
    sign("--keep", "quay")
    made = harbor("region", "spare-key", "cove", "spare.key")
open("cove.toml", "a").write(gateway("den", 1) + link("den", "quay"))
harbor("region", "keys", "cove.toml", "cove"), sign("--keep", "quay")
os.mkdir("new"), shutil.copy("cove/region.plan", "new")
done = harbor("region", "replace-key", "new", "--spare", "spare.key", must=False)
said = done.stdout + done.stderr
shutil.copy("new/region.plan", "pi/nodes/quay"), shutil.copy("new/region.plan", "cove/nodes/den")
start_node("quay", 0, 60, "pi"), node("den")
is_up = until(lambda: any(it["up"] for it in node_status(0)["node"]["links"]), 15)
finish(
    not is_up or done.returncode != 0 or "den" in said,
    "the thief's node is left out, or named",
    f"its link is up: {is_up}; spare-key said {made.stdout + made.stderr!r}; replace-key exits with {done.returncode} and {said!r}",
)
