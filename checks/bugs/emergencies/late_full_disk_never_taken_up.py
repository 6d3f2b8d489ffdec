"""A gateway keeps its data on a disk of its own, and has saved a text and a photo for Ben there. Another program fills that disk. At the next boot the disk
is mounted a few seconds after the node has started. The node should take it up and hand the mail over, as it does if the disk is mounted first, which is the
control. Needs unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, stop, until

region(gateway("quay", 0))
os.mkdir(disk := TMP + "/disk"), os.mkdir(data := TMP + "/cove/nodes/quay/data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "card", disk], check=True)


def mount():
    return subprocess.run(["mount", "--bind", disk, data], check=True)


for place in disk, data:
    atexit.register(subprocess.run, ["umount", "-l", place], stderr=subprocess.DEVNULL)


def start():
    return (node("quay"), until(lambda: node_status(0), 30))[0]


ana, ben = resident("ana", "quay"), resident("ben", "quay")
mount()
quay = start()
open("photo.jpg", "wb").write(os.urandom(2_000_000))
app("ana", "send", "--to", ben, "--file", "photo.jpg", "--timeout-s", 60)
assert send("ana", ben, "The road is open", "saved")
subprocess.run("cat /dev/zero > disk/other", shell=True, stderr=subprocess.DEVNULL)
stop(quay)
if not CONTROL:
    subprocess.run(["umount", data], check=True)
quay = start()
if not CONTROL:
    mount()
page("ben", 1)


def got():
    return sum(m["state"] == "received" for m in lines("ben", "list", ana))


is_shown = until(lambda: got() == 2 or time.sleep(1), 60)
finish(
    is_shown,
    "Ben gets both saved messages within 60 s of the mount",
    f"{got()}; problems {until(lambda: node_status(0), 30)['problems']}",
)
