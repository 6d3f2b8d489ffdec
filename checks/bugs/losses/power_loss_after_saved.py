"""A gateway's card loses power just after a text and a photo are saved. That is played by copying the card's blocks while the node is frozen, which leaves out
all that is only in the page cache. Both should be shown. This guards the node's real syncs, and has no trigger to leave out: in the control the whole card
is synced first. Needs root, unshare, ip, mkfs.ext4 and a loop device."""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
import atexit
import shutil
import signal

from apps import app, lines, page, resident, send
from nodes import node
from regions import gateway, region
from rig import CONTROL, TMP, finish, kill, until


def run(*words):
    return subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


run("ip", "link", "set", "lo", "up")
region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
os.mkdir(data := TMP + "/cove/nodes/quay/data")
open("card", "wb").truncate(40 << 20)
run("mkfs.ext4", "-q", "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0", "card")
run("mount", "-o", "loop,commit=600", "card", data)
atexit.register(subprocess.run, ["umount", "-l", data])
quay = node("quay")
open("photo.jpg", "wb").write(os.urandom(3_000_000))
assert send("ana", ben, "We are at the school", "saved")
app("ana", "send", "--to", ben, "--file", "photo.jpg", "--until", "saved")
quay.send_signal(signal.SIGSTOP)
if CONTROL:
    run("sync", "-f", data)
shutil.copy("card", "after")
kill(quay)
run("umount", data), run("mount", "-o", "loop", "after", data)
node("quay"), page("ben", 1)


def got():
    return sum(m["state"] == "received" for m in lines("ben", "list", ana))


finish(until(lambda: got() == 2, 60), "both saved messages are shown", f"{got()} are")
