"""A lone gateway's key is in memory, as on a read-only Raspberry Pi, and its data on a disk. It saves a text. Its second folder is deleted while it runs,
and later its data folder. The text must be shown. In the control the data folder stays. Needs unshare, mount and ip."""

import os
import shutil
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from folders import mount
from regions import gateway, region
from rig import CONTROL, finish, kill, spawn, until

TEXT, DATA = "The road is open", os.path.abspath("disk/data")
region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
os.mkdir("ram"), os.makedirs(DATA), shutil.move("harbor-scratch", "disk")
mount("-t", "tmpfs", "tmpfs", os.path.abspath("ram"))
shutil.copytree("cove/nodes/quay", "ram/quay")
os.symlink(DATA, "ram/quay/data")
quay = spawn("quay", "node", "ram/quay/node.toml")
assert send("ana", ben, TEXT, "saved")
time.sleep(5)
shutil.rmtree(DATA + "-mail.second", ignore_errors=True)
is_back = until(lambda: os.path.exists(DATA + "-mail.second"), 30)
time.sleep(10)
kill(quay)
if not CONTROL:
    shutil.rmtree(DATA), os.mkdir(DATA)
spawn("quay", "node", "ram/quay/node.toml"), page("ben", 1)
is_shown = until(lambda: TEXT in [line["text"] for line in lines("ben", "list", ana)], 45)
finish(is_shown, "the text is shown", f"shown={is_shown}, with a second folder={is_back}")
