"""Ana's device is full, and photos wait for her. She checks her mail with `harbor app list` now and then. The photos must stay with
the node, so that she can still send an emergency. Needs unshare and ip. (CONTROL: her app stays open meanwhile.)"""

import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from full_device import mount_device
from nodes import node
from regions import gateway, region
from rig import BASE, CONTROL, finish, spawn

region(gateway("quay", 0))
mount_device("32m")
ana, ben = resident("device/ana", "quay"), resident("ben", "quay")
app("device/ana", "add", ben), app("ben", "add", ana)
node("quay"), page("ben", 1)
assert send("device/ana", "ben", "All well")
subprocess.run("cat /dev/zero > device/videos", shell=True, stderr=subprocess.DEVNULL)
for _n in range(100):
    open("photo.jpg", "wb").write(os.urandom(50_000))
    app("ben", "send", "--to", ana, "--file", "photo.jpg")
if CONTROL:
    spawn("ana", "app", "--folder", "device/ana", "--port", BASE + 15)
    time.sleep(2)
for _ in range(50):
    photos = sum(bool(m["file"]) for m in lines("device/ana", "list", "ben"))
subprocess.run(
    "cat /dev/zero >> device/videos", shell=True, stderr=subprocess.DEVNULL
)  # The download goes on.
reserve = os.path.getsize("device/ana/app.reserve")
said = [
    app(
        "device/ana",
        "send",
        "--to",
        "ben",
        "--emergency",
        "--timeout-s",
        10,
        f"The roof is off {n}",
        must=False,
    )
    for n in range(3)
]
finish(
    all(it.returncode == 0 for it in said),
    "three emergencies are saved",
    f"exit codes {[it.returncode for it in said]}, with {photos} photos taken in and {reserve} B of the reserve left: {said[-1].stderr[-150:]}",
)
