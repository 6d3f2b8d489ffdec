"""Quay has no link, a store of 256 MiB, and 80 MiB free on its disk. Ana saves an emergency for Ben, whose phone is off, and closes her app. Four neighbours
then save a video of 8 MB each, which leaves 49 MiB free beside the store. Half a minute later Quay's data folder is wiped, which is the only fault.
Ben must still be shown the emergency. (CONTROL: the disk has 160 MiB free.) Needs unshare, mount and ip."""

import os
import shutil
import time
from pathlib import Path

import isolated  # noqa: F401
from apps import app, friends, lines, page, resident, send
from folders import DATA, ETC, mount
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish, kill, until

region(gateway("quay", 0, storage_mib=256))
ana, ben = friends("quay", "quay")
shutil.copytree(ETC, "etc")
mount("-t", "tmpfs", "-o", f"size={160 if CONTROL else 80}m", "card", ETC)
shutil.copytree("etc", ETC, dirs_exist_ok=True)
quay = start_node("quay", 0, 30)
assert send("ana", ben, "The roof is off", "saved", 60, "--emergency")
for n in range(4):
    open("video.bin", "wb").write(os.urandom(8_000_000))
    resident(f"sender{n}", "quay")
    app(f"sender{n}", "send", "--to", resident(f"absent{n}", "quay"), "--file", "video.bin")
time.sleep(int(os.environ.get("WAIT", 30)))
second = sum(it.stat().st_size for it in Path(ETC, "node.second").rglob("*.log"))
held = f"{shutil.disk_usage(ETC).free >> 20} MiB were free, the second folder had {second} B, and the problems were {node_status(0)['problems']}"
kill(quay), shutil.rmtree(DATA)
start_node("quay", 0, 30), page("ben", 0)
is_shown = until(
    lambda: time.sleep(1) or any(it["text"] == "The roof is off" for it in lines("ben", "list", ana)), 40
)
finish(is_shown, "the saved emergency outlives the data folder", f"shown={is_shown}; before the wipe {held}")
