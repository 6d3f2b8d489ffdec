"""A gateway has run with its data on a disk of its own. At one boot the disk is not mounted, and the operator starts the node by hand, naming the same
node.toml by a path with `..` in it. The next boot has the disk again. The node should acknowledge nothing meanwhile, or else keep what it acknowledged.
In the control she names the file as before. Needs unshare, mount and ip."""

import atexit
import os
import subprocess

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, spawn, stop, until

region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
usual = TMP + "/cove/nodes/quay/node.toml"
os.mkdir(data := TMP + "/cove/nodes/quay/data"), os.mkdir("disk"), os.mkdir("home")
atexit.register(subprocess.run, ["umount", "-l", data], stderr=subprocess.DEVNULL)


def mount():
    subprocess.run(["mount", "--bind", "disk", data], check=True)


def start(config):
    return (spawn("quay", "node", config, cwd="home"), until(lambda: node_status(0), 30))[0]


def texts():
    return [m["text"] or m["state"] for m in lines("ben", "list", ana)]


mount()
quay = start(usual)
assert send("ana", ben, "On the disk", "saved")
stop(quay)
subprocess.run(["umount", data], check=True)
quay = start(usual if CONTROL else "../cove/nodes/quay/node.toml")
is_saved = send("ana", ben, "The road is open", "saved", 10)
problems, has_note = node_status(0)["problems"], os.path.exists("cove/nodes/quay/node.mount")
stop(quay)
mount(), start(usual), page("ben", 1)
assert until(lambda: "On the disk" in texts(), 60)
finish(
    not is_saved or until(lambda: "The road is open" in texts(), 30),
    "a text that was saved is shown",
    f"saved={is_saved}, with problems {problems} and node.mount there={has_note}; Ben has {texts()}",
)
