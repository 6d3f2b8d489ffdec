"""Ana's photo is saved for Ben, who then restores his backup. Ana opens her app for 5 s, on a Wi-Fi of 1 Mbit/s. No node fails, so the photo
should still be on the gateway's disk, and Ben should get it. In the control Ana leaves her app closed."""

import json
import os
import time

from apps import app, friends, lines, page, send
from nodes import node, node_status
from proxies import AccessPoint
from regions import gateway, region
from rig import CONTROL, finish, stop, until

region(gateway("quay", 0))
wifi = AccessPoint("quay", 0)
ana, ben = friends("quay", "quay")
node("quay")
phones = [page("ana", 0), page("ben", 1)]
assert send("ana", "ben", "Hello") and send("ben", "ana", "Hello to you")
time.sleep(3)
app("ben", "backup", "ben.backup", input="correct horse battery\n")
stop(phones[1])
open("photo.jpg", "wb").write(os.urandom(3_000_000))
app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--until", "saved")
stop(phones[0])


def glance(who, i):
    phone = page(who, i)
    time.sleep(5)
    seen = lines(who, "list", "ben" if who == "ana" else "ana")
    stop(phone)
    time.sleep(3)
    return seen


def stored():
    return node_status(0)["node"]["store"]["live_bytes"]


wifi.bytes_per_s = 125_000
app("spare", "restore", "ben.backup", input="correct horse battery\n")
glance("spare", 2)
before = stored()
states = [] if CONTROL else [m["state"] for m in glance("ana", 0) if "photo.jpg" in json.dumps(m)]
after = stored()
wifi.bytes_per_s = None
page("spare", 2)
is_shown = until(lambda: "photo.jpg" in json.dumps(lines("spare", "list", "ana")) or time.sleep(1), 120)
finish(
    is_shown,
    "Ben has the saved photo within 120 s",
    f"shown={bool(is_shown)}; the gateway held {before} bytes before Ana's look and {after} after it; her app says {states}",
)
