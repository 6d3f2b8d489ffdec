"""A thief has the operator's laptop, and renews a node's key. The operator takes the network to be ahead of their folder, copies its plan in and signs. Then they
learn of the theft, and overrule it. Right: the real node's key is trusted, and the thief's is not. (Control: they don't sign first.)"""

import os
import shutil
import time

from rig import finish, gateway, harbor, link, node, node_status, region, until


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


region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree("cove", "thief"), shutil.copytree("cove", "real")
harbor("region", "keys", "cove.toml", "thief", "--renew", "isle"), sign("thief")
shutil.copy("thief/region.plan", "cove/region.plan")
if not os.environ.get("CONTROL"):
    sign("cove", must=False)
harbor("region", "replace-key", "cove", "--spare", "spare.key", "--overrule"), sign("cove")
real, thiefs = is_trusted("real"), is_trusted("thief")
finish(real and not thiefs, "only the real key is trusted", f"the real one: {real}; the thief's: {thiefs}")
