"""A gateway keeps its data on a disk of its own, and runs in a sandbox that binds that disk's folder for it, as systemd's ReadWritePaths and a container's
volume do. One boot the disk is not mounted, and the next boot has it again. The node should acknowledge nothing meanwhile, or else keep what it acknowledged.
In the control the node runs with no sandbox. Needs unshare, mount and ip."""

import atexit
import os
import re
import subprocess

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node_status
from regions import gateway, region
from rig import CHILDREN, CONTROL, HARBOR, TMP, finish, until

region(gateway("quay", 0))
os.mkdir("disk"), os.mkdir(point := TMP + "/card")
config = open("cove/nodes/quay/node.toml").read()
open("cove/nodes/quay/node.toml", "w").write(re.sub(r"(?m)^data = .*", f'data = "{point}/harbor"', config))


def mount():
    return subprocess.run(["mount", "--bind", "disk", point], check=True)


atexit.register(subprocess.run, ["umount", "-l", point], stderr=subprocess.DEVNULL)
sandbox = [] if CONTROL else ["unshare", "-m", "sh", "-c", 'mount --rbind card card && exec "$@"', "sh"]


def start():
    log = open("quay.log", "a")
    CHILDREN.append(
        child := subprocess.Popen(
            [*sandbox, HARBOR, "node", "cove/nodes/quay/node.toml"], stdout=log, stderr=log
        )
    )
    assert until(lambda: node_status(0), 30)
    return child


def stop():
    return (quay.terminate(), quay.wait())


ana, ben = resident("ana", "quay"), resident("ben", "quay")
mount()
quay = start()
assert send("ana", ben, "On the disk", "saved") and os.listdir("disk/harbor")
stop()
subprocess.run(["umount", point], check=True)
quay = start()
is_saved = send("ana", ben, "The road is open", "saved", 10)
problems = node_status(0)["problems"]
stop()
mount()
quay = start()
page("ben", 1)


def texts():
    return [m["text"] or m["state"] for m in lines("ben", "list", ana)]


assert until(lambda: "On the disk" in texts(), 60)
is_shown = until(lambda: "The road is open" in texts(), 30 * is_saved)
finish(
    is_shown or not is_saved,
    "a text that was saved is shown",
    f"saved={is_saved}, with problems {problems}; Ben has {texts()}; problems now {node_status(0)['problems']}",
)
