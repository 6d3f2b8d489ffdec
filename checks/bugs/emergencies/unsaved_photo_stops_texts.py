"""A gateway's disk has 4 MB free, which is less than its quota. Cai sends a photo of 6 MB to Dee, whose phone is off. It is not saved, and Cai leaves.
Ana's short text to Ben, who is at the same gateway, should still be saved and delivered, as the disk has room for thousands. In the control the photo
has 2 MB. Needs unshare, mount and ip."""

import atexit
import os
import subprocess

import isolated  # noqa: F401
from apps import app, page, resident, send
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, TMP, finish

region(gateway("quay", 0))
os.mkdir(data := TMP + "/cove/nodes/quay/data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4400k", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
ana, ben, cai, dee = (resident(who, "quay") for who in ("ana", "ben", "cai", "dee"))
start_node("quay", 0, within_s=30)
page("ana", 0)
assert send("ana", ben, "All well", "saved")
open("roof.bin", "wb").write(os.urandom(2_000_000 if CONTROL else 6_000_000))
photo = app("cai", "send", "--to", dee, "--file", "roof.bin", "--timeout-s", 15, must=False)
is_saved = send("ana", ben, "The road is open", "saved", 75)
status, room = node_status(0), os.statvfs(data)
finish(
    is_saved,
    "Ana's text is saved within 75 s",
    f"saved={is_saved}; the photo's exit code is {photo.returncode}; {room.f_bavail * room.f_frsize} B are free; "
    f"{status['node']['store']}; {status['problems']}",
)
