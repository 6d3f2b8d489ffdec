"""Quay has no link, and its second folder is on another disk than its data. Ana saves a text for Ben and closes her app. One bit of its record
rots in the data folder. For a few seconds the second folder's disk has under 32 MiB free, and Cy saves a text meanwhile. Ben opens his app later.
Right: he is shown Ana's text, as a copy that may be the last never gives way. (CONTROL: that disk keeps its room.) Needs unshare, mount and ip."""

import os
import shutil
import time

import isolated  # noqa: F401
from apps import page, resident, send
from folders import ETC, mount, move_data_from_key
from listings import received
from nodes import node_counts, start_node
from regions import gateway, region
from rig import CONTROL, finish, until
from stores import rot_largest_record

region(gateway("quay", 0))
ana, ben, cy, zoe = (resident(who, "quay") for who in ("ana", "ben", "cy", "zoe"))
data = move_data_from_key()
shutil.copytree(ETC, "etc", ignore=shutil.ignore_patterns("data"))
mount("-t", "tmpfs", "-o", "size=48m", "card", ETC)
shutil.copytree("etc", ETC, dirs_exist_ok=True), os.symlink(data, ETC + "/data")
start_node("quay", 0, 30)
assert send("ana", ben, os.urandom(1000).hex(), "saved")
time.sleep(5)
rot_largest_record("quay")
open(ETC + "/download", "wb").write(bytes(0 if CONTROL else 20 << 20))
assert send("cy", zoe, "The road is open", "saved")
time.sleep(5)
os.remove(ETC + "/download")
time.sleep(5)
page("ben", 1)
is_shown = until(lambda: time.sleep(1) or received("ben", ana), 90)
finish(
    is_shown, "Ben is shown the saved text", f"shown={bool(is_shown)}; the store is {node_counts()['store']}"
)
