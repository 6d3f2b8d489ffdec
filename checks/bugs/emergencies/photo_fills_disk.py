"""A gateway's disk fills up while it writes a 2 MB photo. Emergencies should still pass through its memory, as they do
when the write that fails is a small one (the control). Needs unshare, mount and ip."""

import atexit
import os
import subprocess

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, TMP, finish, until

region(gateway("quay", 0))
data = TMP + "/cove/nodes/quay/data"
os.mkdir(data)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
ana, ben, cai, dee = (resident(who, "quay") for who in ("ana", "ben", "cai", "dee"))
start_node("quay", 0, within_s=10)
page("ana", 0), page("ben", 1), page("cai", 2)
assert send("ana", ben, "All well")
with open(
    data + "/another-program.log", "wb", buffering=0
) as other:  # It leaves 1 MB, or in the control nothing.
    room = os.statvfs(data)
    other.write(bytes(room.f_bavail * room.f_frsize - (0 if CONTROL else 1 << 20)))
open("roof.bin", "wb").write(os.urandom(20_000 if CONTROL else 2_000_000))
app(
    "cai", "send", "--to", dee, "--file", "roof.bin", "--until", "saved", "--timeout-s", 3, must=False
)  # Dee's phone is off.
assert until(lambda: node_status(0)["node"]["store"]["failing"], 20), "the disk never failed"
send("ana", ben, "The roof is off", "waiting", 5, "--emergency")
is_shown = until(lambda: any(m["text"] == "The roof is off" for m in lines("ben", "list", ana)), 90)
status = node_status(0)
finish(
    is_shown,
    "the emergency is shown within 90 s",
    f"shown={is_shown}; drops {status['node']['drops']}; stuck_emergency {status['stuck_emergency']}; problems {status['problems']}",
)
