"""A gateway saves a photo of 3 MB in its bare data folder, for Dee, whose phone is off. Its disk, which has 4 MB free, is then mounted there.
Ana's short text should still be saved, as the disk has room for thousands. In the control the photo has 1 MB. Needs unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, page, resident, send
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, TMP, finish

region(gateway("quay", 0))
data = TMP + "/cove/nodes/quay/data"
ana, ben, cai, dee = (resident(who, "quay") for who in ("ana", "ben", "cai", "dee"))
start_node("quay", 0, within_s=30)
open("roof.bin", "wb").write(os.urandom(1_000_000 if CONTROL else 3_000_000))
app("cai", "send", "--to", dee, "--file", "roof.bin")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4400k", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
time.sleep(20)
page("ana", 0)
is_saved = send("ana", ben, "The road is open", "saved", 60)
status, room = node_status(0), os.statvfs(data)
finish(
    is_saved,
    "Ana's text is saved within 60 s",
    f"saved={is_saved}; {room.f_bavail * room.f_frsize} B are free; {status['problems']}",
)
