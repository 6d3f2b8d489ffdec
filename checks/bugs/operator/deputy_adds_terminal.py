"""A valley has no link, and nothing can dial it. The operator is away. A deputy links it through a satellite terminal, and then adds a shelter with another.
Right: mail crosses both within five minutes, and the operator's next plan keeps them. (CONTROL: she has dismissed the deputy, and her plan drops them.)"""

import shutil
import time

from apart import keep_apart
from apps import app, friends, publish, resident, send
from desks import attach
from nodes import node_status, start_node
from regions import gateway, link, sign
from rig import BASE, CONTROL, finish, harbor, until


def reach(*nodes):
    return {node_status(i)["node"]["reachable_nodes"] for i in nodes}


def address(port):
    return f"127.0.0.1:{BASE + port}"


hidden = gateway("valley", 1, address=None, listen=address(3))
cloud = gateway("cloud", 2, kind="relay", apps=None)
open("cove.toml", "w").write('name = "cove"\n' + gateway("town", 0) + hidden + cloud + link("town", "cloud"))
harbor("region", "keys", "cove.toml", "cove")
harbor("region", "deputy", "cove.toml", "cove", "sam", "sam.key", "--days", 30), sign("--allow-unreachable")
friends("town", "valley"), resident("office", "town"), keep_apart(town=["ana", "office"], valley=["ben"])
shutil.copytree("cove", "pi")
[start_node(name, i, 60, "pi") for i, name in enumerate(["town", "valley", "cloud"])]
attach("ana", 0), attach("ben", 1)
assert send("ben", "ana", "We are cut off", "saved")

began = time.monotonic()
said = harbor("terminal", "sam.key", "pi/nodes/valley").stdout
assert "is up" in said and harbor("terminal", "sam.key", "pi/nodes/valley").stdout == said
assert send("ben", "ana", "We have a dish", "delivered", 60)
ports = "--listen", address(12), "--apps", address(13), "--status", address(14)
harbor(
    "terminal",
    "sam.key",
    "pi/nodes/shelter",
    "--new",
    "shelter",
    "--region",
    "cove/region.plan",
    "--at",
    "valley",
    *ports,
)
start_node("shelter", 4, 60, "pi")
assert until(lambda: reach(0, 1, 2, 4) == {4}, 60) and time.monotonic() - began < 300
app("cai", "--region", "pi/nodes/shelter/region.plan", "init", "cai", "shelter")
app("cai", "add", app("ana", "card").stdout.strip())
assert send("cai", "ana", "Forty of us are here", "delivered", 60)

# Each addition takes up to a minute's serials.
time.sleep(max(0, node_status(0)["plan_serial"] + 1 - time.time()))
if CONTROL:
    text = open("cove.toml").read()
    open("cove.toml", "w").write(text[: text.index("[[deputy]]")])
    sign("--allow-unreachable")
else:
    sign("--allow-unreachable")
    assert publish("office").returncode == 1
    harbor("region", "recover", "pi/nodes/town/data/spare/region.plan", "cove.toml", "cove")
    sign()
before = node_status(0)["plan_serial"]
assert publish("office").returncode == 0
nodes = (0, 2) if CONTROL else (0, 1, 2, 4)
finish(
    until(
        lambda: all(node_status(i)["plan_serial"] > before for i in nodes) and reach(*nodes) == {len(nodes)},
        60,
    ),
    "the nodes take the operator's plan",
    f"they reach {reach(*nodes)}, and have the problems {[node_status(i)['problems'] for i in nodes]}",
)
