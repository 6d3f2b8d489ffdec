"""The operator backs the folder up when `keys` says so, before the first plan. A thief takes the laptop, and renews a node's key. The operator restores the
backup, copies the network's plan in and signs, as the manual says, and then overrules the thief. Right: the thief's node key is not trusted.
(CONTROL: the backup is made after the first plan.)"""

import os
import shutil
import time

from rig import finish, gateway, harbor, link, node, node_status, until


def sign(folder, must=True):
    time.sleep(1.1)
    return harbor("region", "sign", "cove.toml", folder, must=must)


def is_trusted(folder):
    """Whether the isle's link comes up, with the key from that folder."""
    shutil.copytree("cove/nodes", f"{folder}-sites/nodes")
    shutil.copy(f"{folder}/nodes/isle/node.key", f"{folder}-sites/nodes/isle")
    children = [node(name, f"{folder}-sites") for name in ("town", "isle")]
    assert until(lambda: node_status(0), 30)
    is_up = until(lambda: node_status(0)["node"]["links"][0]["up"], 30)
    for child in children:
        child.terminate(), child.wait()
    return bool(is_up)


open("cove.toml", "w").write(
    'name = "cove"\n' + gateway("town", 0) + gateway("isle", 1) + link("isle", "town")
)
harbor("region", "keys", "cove.toml", "real")
if os.environ.get("CONTROL"):
    sign("real")
shutil.copytree("real", "cove")
sign("real"), harbor("region", "spare-key", "real", "spare.key")
shutil.copytree("real", "thief")
harbor("region", "keys", "cove.toml", "thief", "--renew", "isle"), sign("thief")
shutil.copy("thief/region.plan", "cove/region.plan")
harbor("region", "keys", "cove.toml", "cove")
code = sign("cove", must=False).returncode
harbor("region", "replace-key", "cove", "--spare", "spare.key", "--overrule")
harbor("region", "keys", "cove.toml", "cove"), sign("cove")
real, thiefs = is_trusted("real"), is_trusted("thief")
finish(
    not thiefs,
    "the thief's key is not trusted",
    f"sign exited with {code}; the real key is trusted: {real}; the thief's: {thiefs}",
)
