"""A relay's card has gone read-only, and 40 short emergencies (some 6 KB) must cross it by links of 256 kbit/s.
All should pass through its memory, as up to 1 MiB may. In the control its card works. Needs unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, TMP, finish, kill, until

rate = os.environ.get("RATE", "256_000")
count = int(os.environ.get("CALLERS", 8))


def slow(a, b):
    return link(a, b).replace("10_000_000", rate)


region(
    gateway("quay", 0),
    gateway("mast", 1, kind="relay", apps=None),
    gateway("hill", 2),
    slow("quay", "mast"),
    slow("mast", "hill"),
)
callers = [f"caller{n}" for n in range(count)]
cards, ben = [resident(who, "quay") for who in callers], resident("ben", "hill")
card = TMP + "/cove/nodes/mast"
subprocess.run(["mount", "--bind", card, card], check=True)
atexit.register(subprocess.run, ["umount", "-l", card])
quay, mast, hill = node("quay"), node("mast"), node("hill")
assert until(lambda: node_status(0) and node_status(2), 10)
page("ben", 0)
assert send(callers[0], ben, "All well")
if not CONTROL:
    kill(mast)
    subprocess.run(["mount", "-o", "remount,bind,ro", card], check=True)
    mast = node("mast")
    time.sleep(3)
assert until(lambda: node_status(0)["node"]["reachable_nodes"] == 3, 20)
for turn in range(5):
    for who in callers:
        assert send(
            who,
            ben,
            f"Help {turn} {who}: water is in the house, two of us upstairs",
            "saved",
            20,
            "--emergency",
        )


def shown():
    return sum(
        m["is_emergency"] and m["state"] == "received" for card in cards for m in lines("ben", "list", card)
    )


until(lambda: shown() == 5 * count or time.sleep(2), 240)
status = node_status(0)
finish(
    shown() == 5 * count,
    f"all {5 * count} saved emergencies are shown within 240 s",
    f"{shown()} are; quay has {status['stuck_emergency']}; mast counts {node_status(1)['node']['counts']}",
)
