"""As `mounted_while_stopped`, but the gateway's key is on another disk than its bare data folder. It saves a text, is stopped, and its data disk is mounted for the
first time. The text must be shown. In the control the disk is mounted in time. Needs unshare, mount and ip."""

import atexit
import os
import subprocess

import isolated  # noqa: F401
from rig import TMP, finish, gateway, lines, node, node_status, page, region, resident, send, until

os.environ["XDG_STATE_HOME"] = TMP + "/state"
region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
os.mkdir(data := TMP + "/data")
etc = TMP + "/cove/nodes/quay"
config = open(etc + "/node.toml").read()
open(etc + "/node.toml", "w").write(config.replace('data = "data"', f'data = "{data}"'))
subprocess.run(["mount", "--bind", etc, etc], check=True)
atexit.register(subprocess.run, ["umount", "-l", etc])


def mount():
    subprocess.run(["mount", "-t", "tmpfs", "card", data], check=True)
    atexit.register(subprocess.run, ["umount", "-l", data])


def start():
    return (node("quay"), until(lambda: node_status(0), 10))[0]


def texts():
    return [m["text"] for m in lines("ben", "list", ana)]


if os.environ.get("CONTROL"):
    mount()
quay = start()
is_saved = send("ana", ben, "The road is open", "saved")
quay.terminate(), quay.wait()
if not os.environ.get("CONTROL"):
    mount()
start(), page("ben", 1)
finish(
    not is_saved or until(texts, 45),
    "a text that was saved is shown",
    f"saved={is_saved}; Ben has {texts()}, and the node's problems are {node_status(0)['problems']}",
)
