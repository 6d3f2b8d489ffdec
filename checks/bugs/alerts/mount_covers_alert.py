"""A new gateway starts before its disk has ever been mounted. An alerter issues a warning and sends a text, both are confirmed, and she leaves. The disk
is then mounted over the running node's data folder. A resident should get both. In the control the disk is mounted in time. Needs unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send, take_plan
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, TMP, finish, harbor, until

region(gateway("quay", 0))
desk = resident("desk", "quay")
harbor("region", "alerter", "cove.toml", "County", desk)
time.sleep(1.1), harbor("region", "sign", "cove.toml", "cove")
take_plan("desk")
ana = resident("ana", "quay")
os.mkdir(data := TMP + "/cove/nodes/quay/data")


def mount():
    subprocess.run(["mount", "-t", "tmpfs", "card", data], check=True)
    atexit.register(subprocess.run, ["umount", "-l", data])


if CONTROL:
    mount()
start_node("quay", 0, within_s=30)
app("desk", "alert", "send", "Leave the lower town now")
assert send("desk", ana, "The road is open", "saved")
if not CONTROL:
    mount()
time.sleep(10), page("ana", 0)
assert until(lambda: any(m["text"] for m in lines("ana", "list", desk)), 60)
got = until(lambda: lines("ana", "alert", "list"), 30)
finish(
    bool(got),
    "Ana gets the text and the warning",
    f"she has the text and {len(got)} alerts; the node's problems are {node_status(0)['problems']}",
)
