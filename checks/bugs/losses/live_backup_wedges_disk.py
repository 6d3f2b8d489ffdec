"""A gateway has a disk as large as its quota, and photos for people who are away fill 52% of it. Its folder is backed up while it runs, it is stopped, and the
backup is copied over the folder, as far as that fits. The backup has nothing that the node lacks, so the node must save a text within a minute. In the control
the gateway is stopped for the backup. Needs unshare, mount and ip."""

import os
import subprocess

import isolated  # noqa: F401
from apps import app, resident, send
from folders import DATA, copy, mount
from nodes import node, node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish, stop

region(gateway("quay", 0, storage_mib=30))
os.makedirs(DATA, exist_ok=True)
mount("-t", "tmpfs", "-o", "size=30m", "card", DATA)
quay = node("quay")
for n in range(11):
    resident(f"from{n}", "quay")
    open("photo", "wb").write(os.urandom(1_450_000))
    app(f"from{n}", "send", "--to", resident(f"away{n}", "quay"), "--file", "photo", "--until", "saved")
if CONTROL:
    stop(quay)
copy(DATA, "backup")
stop(quay)
code = subprocess.run(["cp", "-a", "backup/.", DATA], capture_output=True).returncode
start_node("quay", 0, within_s=10)
resident("ana", "quay")
finish(
    send("ana", resident("ben", "quay"), "The road is open", "saved", 60),
    "a text is saved",
    f"cp exited with {code}, and the node's problems are {node_status(0)['problems']}",
)
