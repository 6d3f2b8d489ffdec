"""The operator makes a spare key, and only then lists a desk. Her office floods, with the key and the region file. She recovers from a node's plan,
adds a node, signs and publishes. Right: the nodes take that plan, and the desk still gets calls. (CONTROL: nothing is lost.)"""

import os
import shutil

from apps import app, publish, resident
from nodes import node_status, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("quay", 0), gateway("mill", 1), link("quay", "mill"))
harbor("region", "spare-key", "cove", "spare.key")
harbor("region", "desk", "cove.toml", "maria", resident("maria", "quay"))
assert 'the spare key doesn\'t list the desk "maria"' in sign().stderr
shutil.copytree("cove", "pi"), start_node("quay", 0, 60, "pi"), start_node("mill", 1, 60, "pi")
resident("ana", "mill")

if not CONTROL:
    shutil.rmtree("cove"), os.unlink("cove.toml")
    recover = (
        "region",
        "recover",
        "pi/nodes/mill/data/spare/region.plan",
        "cove.toml",
        "cove",
        "--spare",
        "spare.key",
    )
    asked = harbor(*recover, must=False)
    assert asked.returncode == 1 and 'the desk "maria"' in asked.stderr and not os.path.exists("cove"), (
        asked.stderr
    )
    harbor(*recover, "--destroyed")
open("cove.toml", "a").write(gateway("farm", 2) + link("farm", "mill"))
harbor("region", "keys", "cove.toml", "cove"), sign(), start_node("farm", 2, 60)
assert publish("ana").returncode == 0


def is_joined():
    return all(node_status(i)["node"]["reachable_nodes"] == 3 for i in range(3))


assert until(is_joined, 90), [node_status(i)["problems"] for i in range(3)]
app("ana", "call", "--until", "saved", "--timeout-s", 20, "We are on the roof")
finish(
    until(lambda: "on the roof" in app("maria", "calls", must=False).stdout, 60),
    "the desk outlasts the flood",
    "it shows no call",
)
