"""Ana's device is full, so she deletes a photo of 5 MB. A download then takes any room that is free. She sends an emergency.
It must go. Needs unshare and ip. (CONTROL: the photo has 20 KB.)"""

import json
import os
import socket
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident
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
node("quay"), page("ben", 1)
app("ben", "send", "--to", ana, "--until", "delivered", "--file", "photo.jpg")
time.sleep(2)
fill()
with socket.socket(socket.AF_UNIX) as line:
    line.connect("device/ana/app.sock")
    line.sendall(b'{"do":"erase","message":%d}\n' % lines("device/ana", "list", "ben")[0]["id"])
    print(next(said for said in map(json.loads, line.makefile()) if "status" not in said))
fill()
finish_with_an_emergency(ana)
