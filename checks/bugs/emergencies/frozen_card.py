"""A gateway's file system is frozen, so even writes hang. It should list that and pass emergencies, also after a restart, and
recover once it thaws. In the control it is never frozen. Needs root, unshare, ip, fsfreeze, mkfs.ext4 and a loop device."""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
import atexit

from apps import page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, kill, until


def run(*words):
    return subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


run("ip", "link", "set", "lo", "up")
region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
os.mkdir(data := TMP + "/cove/nodes/quay/data")
open("card", "wb").truncate(40 << 20)
run("mkfs.ext4", "-q", "card")
run("mount", "-o", "loop", "card", data)
atexit.register(subprocess.run, ["umount", "-l", data])
quay = node("quay")
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well")
assert os.path.ismount(data)
is_control = CONTROL


def freeze(flag):
    if not is_control:
        run("fsfreeze", flag, data)


def call(text):
    return send("ana", ben, text, "delivered", 30, "--emergency")


atexit.register(subprocess.run, ["fsfreeze", "-u", data], stderr=subprocess.DEVNULL)
freeze("-f")
got = {"passes at once": call("Help")}
got["is listed"] = is_control or bool(until(lambda: node_status(0)["problems"], 60))
got["passes later"] = call("Help again")
freeze("-u")
kill(quay)
freeze("-f")
node("quay")
got["passes after a restart"] = bool(until(lambda: node_status(0), 60)) and call("Help once more")
freeze("-u")
got["recovers"] = bool(until(lambda: (status := node_status(0)) and not status["problems"], 60))
got["saves"] = send("ana", ben, "Fine again", "delivered", 60)
finish(all(got.values()), "it lists its disk, passes emergencies and recovers", got)
