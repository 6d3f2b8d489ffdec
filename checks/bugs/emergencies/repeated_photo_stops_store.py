"""Ana's gateway has a disk of 4 MB, and Ben's one of 7 MB. She sends him a photo of 5 MB while his phone is off, and her app stays open. It passes
through her gateway, and his stores it. Her app then moves to his, and submits it again. His store should go on working, as 2 MB are free. In the control his disk has 30 MB.
Needs unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, resident
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, TMP, finish, until

region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
for name, size in (("quay", "4400k"), ("hall", "30m" if CONTROL else "7m")):
    os.mkdir(data := f"{TMP}/cove/nodes/{name}/data")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + size, "card", data], check=True)
    atexit.register(subprocess.run, ["umount", "-l", data])
    node(name)
_, ben = resident("ana", "quay"), resident("ben", "hall")
assert until(lambda: (status := node_status(1)) and status["node"]["reachable_nodes"] == 2, 30)
open("roof.bin", "wb").write(os.urandom(5_000_000))
app("ana", "send", "--to", ben, "--file", "roof.bin", "--timeout-s", 25, must=False)
time.sleep(30)
status, room = node_status(1), os.statvfs(data)
finish(
    not status["node"]["store"]["failing"],
    "the store of Ben's gateway works",
    f"{room.f_bavail * room.f_frsize} B are free; {status['node']['store']}; {status['node']['counts']}; {status['problems']}",
)
