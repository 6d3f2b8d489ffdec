"""Ana has sent four photos to Ben, whose app is closed, and her gateway has saved them. On a Wi-Fi of 100 KB/s she sends Cy one of 50 KB, and
opens her app three times for 30 s each. Each time it first uploads the four again, so the new one never leaves her device.
Right: it is saved. (CONTROL: Ben has collected his.)"""

import os

from apps import app, lines, page, resident
from nodes import node
from proxies import FarWifi
from regions import gateway, region
from rig import CONTROL, finish, kill, until

region(gateway("quay", 0))
wifi = FarWifi()
resident("ana", "quay")
app("ana", "add", resident("ben", "quay")), app("ana", "add", resident("cy", "quay"))
node("quay")
running = page("ana", 0)
for _ in range(4):
    open("photo.jpg", "wb").write(os.urandom(1_200_000))
    app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--timeout-s", 90)
if CONTROL:
    page("ben", 1)
    assert until(lambda: all(m["state"] == "delivered" for m in lines("ana", "list", "ben")), 90)
kill(running)
wifi.bytes_per_s = 100_000
open("roof.jpg", "wb").write(os.urandom(50_000))
app("ana", "send", "--to", "cy", "--file", "roof.jpg", "--until", "waiting")


def state():
    return lines("ana", "list", "cy")[0]["state"]


for _ in range(3):
    os.remove("ana.log")
    running = page("ana", 0)
    if is_saved := until(lambda: state() != "waiting", 30):
        break
    kill(running)
finish(is_saved, "half a second's photo is saved in 90 s at a working gateway", f"it is {state()}")
