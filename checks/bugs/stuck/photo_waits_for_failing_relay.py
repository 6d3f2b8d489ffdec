"""Two relays join quay and hill: mast at 10 Mbit/s, and tower at 2 Mbit/s. Mast's card has gone read-only. Texts go round it by tower, and so should a photo of 3 MB,
as it does when mast is switched off (the control). Needs unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, TMP, finish, kill, until


def slow(a, b):
    return link(a, b).replace("10_000_000", "2_000_000")


region(
    gateway("quay", 0),
    gateway("mast", 1, kind="relay"),
    gateway("hill", 2),
    gateway("tower", 3, kind="relay"),
    link("quay", "mast"),
    link("mast", "hill"),
    slow("quay", "tower"),
    slow("tower", "hill"),
)
ana, ben = resident("ana", "quay"), resident("ben", "hill")
card = TMP + "/cove/nodes/mast"
subprocess.run(["mount", "--bind", card, card], check=True)
atexit.register(subprocess.run, ["umount", "-l", card])
quay, mast, hill, tower = map(node, ["quay", "mast", "hill", "tower"])


def reached():
    return node_counts(0).get("reachable_nodes")


assert until(lambda: reached() == 4, 30)
kill(mast)
subprocess.run(["mount", "-o", "remount,bind,ro", card], check=True)
if not CONTROL:
    node("mast")
    assert until(lambda: (node_status(1) or {}).get("problems") and reached() == 4, 30)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well", seconds=60)
open("roof.bin", "wb").write(os.urandom(3_000_000))
app("ana", "send", "--to", ben, "--file", "roof.bin", "--until", "saved")


def state():
    return lines("ana", "list", ben)[-1]["state"]


until(lambda: state() == "delivered" or time.sleep(2), 180)
finish(
    state() == "delivered",
    "the saved photo is delivered within 180 s",
    f"it is {state()!r}; mast drops {(node_status(1) or {'node': {}})['node'].get('drops')}; tower counts {node_status(3)['node']['counts']}",
)
