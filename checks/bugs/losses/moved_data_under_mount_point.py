"""An operator moves a gateway's data to a disk of its own: she copies the folder to the disk, and mounts that over the old one. The node runs there. One
boot later the disk is not mounted, and the next boot has it again. The node should acknowledge nothing meanwhile, or else keep what it acknowledged. In the
control she empties the old folder before the first mount. Needs unshare, mount and ip."""

import atexit
import os
import shutil
import subprocess

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, until

region(gateway("quay", 0))
data = TMP + "/cove/nodes/quay/data"


def mount():
    return subprocess.run(["mount", "--bind", "disk", data], check=True)


atexit.register(subprocess.run, ["umount", "-l", data], stderr=subprocess.DEVNULL)


def start():
    return (node("quay"), until(lambda: node_status(0), 30))[0]


def stop():
    return (quay.terminate(), quay.wait())


ana, ben = resident("ana", "quay"), resident("ben", "quay")
quay = start()
assert send("ana", ben, "On the first card", "saved")
stop()
subprocess.run(["cp", "-a", data, "disk"], check=True)
if CONTROL:
    shutil.rmtree(data), os.mkdir(data)
mount()
quay = start()
assert send("ana", ben, "On the new disk", "saved")
stop()
subprocess.run(["umount", data], check=True)
quay = start()
is_saved = send("ana", ben, "The road is open", "saved", 10)
problems = node_status(0)["problems"]
stop()
mount()
quay = start()
page("ben", 1)


def texts():
    return [m["text"] or m["state"] for m in lines("ben", "list", ana)]


assert until(lambda: "On the new disk" in texts(), 60)
is_shown = until(lambda: "The road is open" in texts(), 30 * is_saved)
finish(
    is_shown or not is_saved,
    "a text that was saved is shown",
    f"saved={is_saved}, with problems {problems}; Ben has {texts()}; problems now {node_status(0)['problems']}",
)
