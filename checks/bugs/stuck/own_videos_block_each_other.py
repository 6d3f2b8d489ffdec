"""Four empty gateways of 16 MiB stand in a line. Ana at the second sends a video of 8 MB to Dee at the fourth, just as Ben at the third sends one to Cai at the first.
All four are attached, and no node or link has a fault, so both should be shown or refused. In the control Ben waits until Ana's is delivered. Needs nft."""

import os
import time

from apps import lines, resident
from line import keep_apps_where_they_are
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, spawn, until

HOMES = {"cai": "farm", "ana": "hall", "ben": "quay", "dee": "isle"}
NAMES = list(HOMES.values())
region(
    *[gateway(name, i, storage_mib=16) for i, name in enumerate(NAMES)],
    link("farm", "hall"),
    link("hall", "quay").replace("10_000_000", "4_000_000"),
    link("quay", "isle"),
)
cards = {who: resident(who, home) for who, home in HOMES.items()}
for name in NAMES:
    node(name)
assert until(lambda: all(node_counts(i).get("reachable_nodes") == 4 for i in range(4)), 60)
for who in HOMES:
    spawn(who, "app", "--folder", who)
time.sleep(2)
assert until(lambda: all(lines(who, "status")[0]["gateway"] == home for who, home in HOMES.items()), 60)
keep_apps_where_they_are(*range(4))
open("roof.mp4", "wb").write(os.urandom(8_000_000))
PAIRS = [("ana", "dee"), ("ben", "cai")]
for who, to in PAIRS:
    words = ["--to", cards[to], "--file", "roof.mp4", "--until", "delivered", "--timeout-s", 90]
    sending = spawn(who, "app", "--folder", who, "send", *words)
    if CONTROL:
        sending.wait()
time.sleep(10)


def states():
    return [m["state"] for who, to in PAIRS for m in lines(who, "list", cards[to])]


is_done = until(
    lambda: time.sleep(2) or states().count("delivered") + states().count("refused") == 2,
    int(os.environ.get("WAIT", 90)),
)
finish(
    is_done,
    "both videos are delivered or refused",
    f"they are {states()}; "
    + "; ".join(
        f"{s['node']['name']} has queued {s['node']['queued']}, counts {s['node']['counts']}, drops {s['node']['drops']} and lists {s['problems']}"
        for s in map(node_status, (1, 2))
    ),
)
