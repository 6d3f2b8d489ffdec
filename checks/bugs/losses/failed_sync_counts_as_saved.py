"""A gateway's card fails writes for a moment, so the sync of a photo fails. The node is restarted with no reboot, and says "saved". The photo should then
outlast a clean reboot, played by mounting the card anew. In the control the node is not restarted. Needs root, unshare, ip, mkfs.ext4 and a loop device."""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
import atexit
import json
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, stop, until


def run(*words):
    return subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


run("ip", "link", "set", "lo", "up")
region(gateway("quay", 0))
os.mkdir(data := TMP + "/cove/nodes/quay/data"), os.mkdir(flash := TMP + "/flash")
run("mount", "-t", "tmpfs", "-o", "size=100m", "flash", flash)
atexit.register(subprocess.run, ["umount", "-l", flash])
open(image := flash + "/card", "wb").truncate(80 << 20)
run("mkfs.ext4", "-q", "-b", "4096", "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0", image)
run(
    "fallocate", "-l", "12m", image
)  # The journal and the tables always take writes. Other new blocks fail while the flash is full.
run("mount", "-o", "loop", image, data)
atexit.register(subprocess.run, ["umount", "-l", data])
with open(data + "/other", "wb") as other:
    other.write(b"\1" * (16 << 20)), other.flush(), os.fsync(other.fileno())


def start():
    return (node("quay"), until(lambda: node_status(0), 10))[0]


ana, ben = resident("ana", "quay"), resident("ben", "quay")
quay, phone = start(), page("ana", 0)
assert send("ana", ben, "Before", "saved")
run("sync", "-f", data)
room = os.statvfs(flash)
run("fallocate", "-l", str(room.f_bavail * room.f_frsize), flash + "/filler")
# Now and then ext4 finds a free block among those that always take writes. So many photos use all of those up.
for number in range(30):
    open(photo := f"photo-{number}.jpg", "wb").write(os.urandom(500_000))
    code = app("ana", "send", "--to", ben, "--file", photo, "--timeout-s", 8, must=False).returncode
    # On a busy machine a send can also time out with no fault.
    problems = code and until(
        lambda: [it["cause"] for it in node_status(0)["problems"] if it["part"] == "store"], 20
    )
    if problems:
        break
assert code == 6 and problems
if not CONTROL:
    stop(quay)
os.remove(flash + "/filler")
if not CONTROL:
    quay = start()
assert until(lambda: lines("ana", "list", ben)[-1]["state"] == "saved", 60)
time.sleep(5)
for each in phone, quay:
    stop(each)
run("umount", data), run("mount", "-o", "loop", image, data)
start(), page("ben", 1)
photos = [f"photo-{each}.jpg" for each in range(number + 1)]
is_shown = until(lambda: all(each in json.dumps(lines("ben", "list", ana)) for each in photos), 45)
finish(
    is_shown,
    "the saved photo is shown",
    f"shown={bool(is_shown)}; Ben has {[m['text'] for m in lines('ben', 'list', ana)]}; during the fault the node listed {problems}, and now {node_status(0)['problems']}",
)
