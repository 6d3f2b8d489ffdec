"""A gateway's key and configuration are in a folder that the node may only read, and its data is on a disk of its own, where it has run. One boot
later the disk is not mounted, and the next boot has it again. The node should acknowledge nothing meanwhile, or else keep what it acknowledged. In the
control the node may write to the key's folder. Needs unshare, mount and ip."""

import atexit
import os
import subprocess

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, stop, until

os.environ["XDG_STATE_HOME"] = TMP + "/state"
region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
etc, card = TMP + "/cove/nodes/quay", TMP + "/card"
os.mkdir(card), os.mkdir("disk")
config = open(etc + "/node.toml").read()
assert 'data = "data"' in config
open(etc + "/node.toml", "w").write(config.replace('data = "data"', f'data = "{card}/harbor"'))
for point in etc, card:
    atexit.register(subprocess.run, ["umount", "-l", point], stderr=subprocess.DEVNULL)
if not CONTROL:
    subprocess.run(["mount", "--bind", "-o", "ro", etc, etc], check=True)


def mount():
    subprocess.run(["mount", "--bind", "disk", card], check=True)


def start():
    return (node("quay"), until(lambda: node_status(0), 30))[0]


def texts():
    return [m["text"] or m["state"] for m in lines("ben", "list", ana)]


mount()
quay = start()
assert send("ana", ben, "On the disk", "saved")
warnings = node_status(0)["problems"]
stop(quay)
subprocess.run(["umount", card], check=True)
quay = start()
is_saved = send("ana", ben, "The road is open", "saved", 10)
problems = node_status(0)["problems"]
stop(quay)
mount(), start(), page("ben", 1)
assert until(lambda: "On the disk" in texts(), 60)
finish(
    not is_saved or until(lambda: "The road is open" in texts(), 30),
    "a text that was saved is shown",
    f"saved={is_saved}; problems with the disk {warnings}, and without it {problems}; Ben has {texts()}",
)
