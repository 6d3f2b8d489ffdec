"""Maria's device is full, with a fifth of her app's reserve left, which is kept for marks and replies. She replies to a call. The node's word that it has saved the
reply finds no room, and ends each link in turn. Right: she keeps her gateway, and the reply is saved. Needs unshare. (CONTROL: a third is left.)"""

import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, resident, send
from full_device import mount_device
from nodes import node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, spawn, until

MARIA = "device/maria"
region(gateway("hall", 0))
mount_device("32m")
harbor("region", "desk", "cove.toml", "Maria", resident(MARIA, "hall"))
sign()
node("hall"), resident("ana", "hall"), spawn("maria", "app", "--folder", MARIA)
assert until(lambda: "http" in open("maria.log").read() and lines(MARIA, "status")[0]["me"]["is_desk"], 20)
app("ana", "call", "The roof is off")
[call] = lines(MARIA, "calls")
app(MARIA, "mark", "taken", call["id"])
time.sleep(3)
os.truncate(MARIA + "/app.reserve", (4 << 20) // (3 if CONTROL else 5))
subprocess.run("cat /dev/zero >> device/videos", shell=True, stderr=subprocess.DEVNULL)
is_saved = send(MARIA, call["contact"], "Go downstairs", "saved", 10)
looks = [time.sleep(1) or lines(MARIA, "status")[0] for _ in range(20)]
attached = sum(bool(look["gateway"]) for look in looks)
finish(
    is_saved and attached > 15,
    "the reply is saved, and she keeps her gateway",
    f"saved={is_saved}; attached in {attached} of 20 looks, the last of which says {looks[-1]['failure']!r}",
)
