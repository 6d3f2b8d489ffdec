"""Three empty gateways of 4 MiB stand in a line: the quay, the hall and the isle, which is Ben's home. Ana sends him a photo of 1.8 MB from the quay while his phone is off.
She walks to the hall, and he comes to the quay. No node or link has a fault, so the photo should be shown. In the control the gateways have 64 MiB. Needs nft."""

import os
import subprocess
import time

from apps import app, lines, resident
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, spawn, stop, until

NAMES = ["quay", "hall", "isle"]


def attach(who, place):
    others = ", ".join(str(BASE + 3 * i + 1) for i, name in enumerate(NAMES) if name != place)
    chain = f"chain out {{ type filter hook output priority 0; tcp dport {{ {others} }} tcp flags syn reject with tcp reset; }}"
    subprocess.run(
        ["nft", f"add table ip reach; delete table ip reach; table ip reach {{ {chain}; }}"], check=True
    )
    child = spawn(who, "app", "--folder", who)
    time.sleep(1)
    assert until(lambda: lines(who, "status")[0]["gateway"] == place, 60)
    return child


size = 64 if CONTROL else 4
region(*[gateway(name, i, storage_mib=size) for i, name in enumerate(NAMES)], *map(link, NAMES, NAMES[1:]))
ana, ben = resident("ana", "quay"), resident("ben", "isle")
for name in NAMES:
    node(name)
assert until(lambda: node_counts(0).get("reachable_nodes") == len(NAMES), 60)
first = attach("ana", "quay")
open("roof.jpg", "wb").write(os.urandom(1_800_000))
app("ana", "send", "--to", ben, "--file", "roof.jpg")
assert until(lambda: node_status(len(NAMES) - 1)["node"]["in_mailboxes"], 60)
time.sleep(1)
stop(first)
attach("ana", "hall")
time.sleep(5)
attach("ben", "quay")
start = time.time()
is_shown = until(
    lambda: time.sleep(2) or any(m["file"] for m in lines("ben", "list", ana)),
    int(os.environ.get("WAIT", 100)),
)
finish(
    is_shown,
    "the saved photo is shown",
    f"shown: {bool(is_shown)} after {time.time() - start:.0f} s; "
    + "; ".join(
        f"{s['name']} has queued {s['queued']}, keeps {s['kept_for_repair']}, counts {s['counts']} and drops {s['drops']}"
        for s in (node_status(i)["node"] for i in range(len(NAMES)))
    ),
)
