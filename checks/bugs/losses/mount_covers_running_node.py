"""A new gateway starts before its disk has ever been mounted, and saves a text whose sender then leaves. The disk is mounted over its data folder.
The text should still be shown, whether the node runs on or is stopped at once. In the control the disk is mounted in time. Needs unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, stop, until

region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
os.mkdir(data := TMP + "/cove/nodes/quay/data")


def mount():
    subprocess.run(["mount", "-t", "tmpfs", "card", data], check=True)
    atexit.register(subprocess.run, ["umount", "-l", data])


def start():
    return (node("quay"), until(lambda: node_status(0), 10))[0]


if CONTROL:
    mount()
quay = start()
assert send("ana", ben, "Stopped at once", "saved")
if not CONTROL:
    mount()
stop(quay)
start()
cai = resident("cai", "quay")
assert send("cai", ben, "Left running", "saved")
if not CONTROL:
    mount()
    time.sleep(10)
page("ben", 1)


def texts():
    return [m["text"] for who in (ana, cai) for m in lines("ben", "list", who)]


finish(until(lambda: len(texts()) == 2, 60), "both saved texts are shown", f"Ben has {texts()}")
