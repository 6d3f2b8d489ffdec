"""A gateway's data folder is on a disk of its own, and one day the node starts before that disk is mounted. It should acknowledge nothing, or else
keep what it acknowledged once the disk is there. In the control the disk is mounted in time. Needs unshare, mount and ip."""

import atexit
import os
import subprocess

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, stop, until

region(gateway("quay", 0))
config = open(path := "cove/nodes/quay/node.toml").read()
assert 'data = "data"' in config
open(path, "w").write(config.replace('data = "data"', f'data = "{TMP}/mnt/harbor"'))
os.mkdir("disk"), os.mkdir("mnt")


def mount():
    return subprocess.run(["mount", "--bind", "disk", "mnt"], check=True)


atexit.register(subprocess.run, ["umount", "-l", TMP + "/mnt"], stderr=subprocess.DEVNULL)


def start():
    return (node("quay"), until(lambda: node_status(0), 10))[0]


ana, ben = resident("ana", "quay"), resident("ben", "quay")
mount()
quay = start()
assert send("ana", ben, "Before", "saved")
stop(quay)
if not CONTROL:
    subprocess.run(["umount", "mnt"], check=True)
quay = start()
is_saved = send("ana", ben, "The road is open", "saved", 10)
problems = node_status(0)["problems"]
if not CONTROL:
    mount()
stop(quay)
quay = start()
page("ben", 1)


def texts():
    return [m["text"] or m["state"] for m in lines("ben", "list", ana)]


is_shown = until(lambda: "The road is open" in texts(), 60)
finish(
    is_shown or not is_saved,
    "a text that was saved is shown",
    f"saved={is_saved}, with problems {problems}; Ben has {texts()}; problems now {node_status(0)['problems']}",
)
