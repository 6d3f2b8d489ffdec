"""A gateway's reads fail for a few seconds, as when a USB disk has a glitch, while Ben collects a photo. Then they work again. He gets the photo, and its file
is deleted. The problem should then be over. In the control no read fails. Needs strace, which makes the reads fail."""

import os
import subprocess
import time

from apps import app, lines, page, resident
from nodes import node_status, start_node
from regions import gateway, region
from rig import CHILDREN, CONTROL, finish, stop, until

region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
quay = start_node("quay", 0, within_s=30)
open("roof.jpg", "wb").write(os.urandom(500_000))
app("ana", "send", "--to", ben, "--file", "roof.jpg")
if not CONTROL:
    fault = ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
    CHILDREN.insert(
        0, glitch := subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *fault, "-p", str(quay.pid)])
    )
    time.sleep(2)
page("ben", 1)
if not CONTROL:
    assert until(lambda: node_status(0)["problems"], 30)
    stop(glitch)
assert until(lambda: any(m["state"] == "received" for m in lines("ben", "list", ana)), 60)
page("ana", 0)
assert until(lambda: node_status(0)["node"]["store"]["disk_bytes"] < 100_000, 60)
finish(
    until(lambda: not node_status(0)["problems"], 60),
    "no problem is listed",
    f"{node_status(0)['problems']}; the folder has {os.listdir('cove/nodes/quay/data')}",
)
