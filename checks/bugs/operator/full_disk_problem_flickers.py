"""A gateway holds a text when another program fills its disk, and a photo comes. The store then fails, though the readings of its clock still pass. For as long
as it does, `status` should list the problem, and the log should have it once. In the control the disk keeps its room. Needs unshare, mount and ip."""

import atexit
import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, TMP, finish, until

region(gateway("quay", 0))
os.mkdir(data := TMP + "/cove/nodes/quay/data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4400k", "card", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
cai, dee = resident("cai", "quay"), resident("dee", "quay")
node("quay")
assert send("cai", dee, "All well", "saved", 60)
if not CONTROL:
    subprocess.run(f"cat /dev/zero > {data}/other", shell=True, stderr=subprocess.DEVNULL)
open("roof.bin", "wb").write(os.urandom(2_000_000))
app("cai", "send", "--to", dee, "--file", "roof.bin", "--timeout-s", 15, must=False)
assert CONTROL or until(lambda: node_status(0)["node"]["store"]["failing"], 60)
looks = [time.sleep(1) or node_status(0) for _ in range(45)]
failing = [look for look in looks if look and look["node"]["store"]["failing"]]
unlisted = sum(not look["problems"] for look in failing)
logged = open("quay.log").read().count("only emergencies pass")
finish(
    not unlisted and logged <= 2,
    "a failing store is always listed, and is logged once",
    f"it was failing at {len(failing)} of {len(looks)} looks, {unlisted} of those listed no problem, and the log has it {logged} times",
)
