"""Ana's device is full, with a third of her app's reserve left. She calls, and keeps the app open as she is told. A minute later a timer's write finds no room,
and so ends her link, and each one after it. Right: she keeps her gateway, and hears that Maria has taken the call. Needs unshare. (CONTROL: half is left.)"""

import os
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, resident
from desks import attach, stages
from full_device import mount_device
from nodes import node
from regions import gateway, link, region, sign
from rig import BASE, CONTROL, finish, harbor, spawn, until

ANA = "device/ana"
region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
mount_device("64m")
for name, home in [("maria", "hall"), ("tom", "hill")]:
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
node("hall"), node("hill"), attach("maria", 0), resident(ANA, "hall")
spawn("ana", "app", "--folder", ANA, "--port", BASE + 16)
assert until(lambda: "http" in open("ana.log").read() and lines(ANA, "status")[0]["gateway"], 20)
time.sleep(3)
os.truncate(ANA + "/app.reserve", (4 << 20) // (2 if CONTROL else 3))
subprocess.run("cat /dev/zero >> device/videos", shell=True, stderr=subprocess.DEVNULL)
app(ANA, "call", "The roof is off")
time.sleep(135)
looks = [time.sleep(0.7) or lines(ANA, "status")[0] for _ in range(20)]
attached = sum(bool(look["gateway"]) for look in looks)
app("maria", "mark", "taken", lines("maria", "calls")[0]["id"])
has_heard = until(lambda: stages(ANA) == [("taken", ["maria"])], 30)
finish(
    attached > 15 and has_heard,
    "she keeps her gateway, and hears of the take",
    f"attached in {attached} of 20 looks, the last of which says {looks[-1]['network']['text']!r} and {looks[-1]['failure']!r}; she sees {stages(ANA)}",
)
