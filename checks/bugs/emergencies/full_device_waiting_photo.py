"""A photo of 5 MB waits on Ana's device for a gateway, and the device fills up. The gateway returns, and she sends an emergency.
It must go. Needs unshare and ip. (CONTROL: the photo has 20 KB.)"""

import os
import time

import isolated  # noqa: F401
from apps import app, page, resident
from full_device import fill, finish_with_an_emergency, mount_device
from nodes import node
from regions import gateway, region
from rig import BASE, CONTROL, spawn, until

region(gateway("quay", 0))
mount_device("64m")
ana, ben = resident("device/ana", "quay"), resident("ben", "quay")
app("device/ana", "add", ben), app("ben", "add", ana)


open("photo.jpg", "wb").write(os.urandom(20_000 if CONTROL else 5_000_000))
spawn("ana", "app", "--folder", "device/ana", "--port", BASE + 15)
assert until(lambda: "http" in open("ana.log").read(), 10)
app("device/ana", "send", "--to", "ben", "--until", "waiting", "--file", "photo.jpg")
fill()
node("quay"), page("ben", 1)
time.sleep(20)
finish_with_an_emergency(ana)
