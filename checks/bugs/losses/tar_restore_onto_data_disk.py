"""A stopped gateway's whole folder is archived with tar, which meets `node.links` before `data`. It is
unpacked on a machine whose data has a disk of its own. Tar can't link across mounts, so the log is only in
`node.links`. Its text must be shown. In the control the data has no such disk. Needs unshare and tar."""

import atexit
import os
import shutil
import subprocess

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, stop, until

FOLDER = TMP + "/cove/nodes/quay"
region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
quay = node("quay")
assert send("ana", ben, "The road is open", "saved")
stop(quay)
# Tar follows the folder's own order, which on ext4 is that of a hash.
names = sorted(os.listdir(FOLDER), reverse=True)
subprocess.run(["tar", "-C", FOLDER, "-cf", "backup.tar", *names], check=True)
shutil.rmtree(FOLDER)
os.makedirs(FOLDER + "/data")
if not CONTROL:
    subprocess.run(["mount", "-t", "tmpfs", "card", FOLDER + "/data"], check=True)
    atexit.register(subprocess.run, ["umount", "-l", FOLDER + "/data"])
code = subprocess.run(["tar", "-C", FOLDER, "-xf", "backup.tar"], check=False).returncode
node("quay"), page("ben", 1)
finish(
    until(lambda: lines("ben", "list", ana), 30),
    "the text is shown",
    f"Ben has {len(lines('ben', 'list', ana))}; tar exited with {code}; node.links is there: "
    f"{os.path.exists(FOLDER + '/node.links')}; the problems are {node_status(0)['problems']}",
)
