"""Wi-Fi and a daily ferry link, whose next call is in 12 hours, join Bay to Hill. Hill's Depot is half full of files for phones that are off, so it
leaves one more text for such a phone with Bay. 40 s later Ana in Bay writes to Hal, whose app is open at Depot, which would take that.
Right: it crosses the idle Wi-Fi within seconds. (CONTROL: there is no ferry link.)"""

import os
import time

from apps import app, resident, send
from counties import Reach, Wifi, operator, run, start, treat
from nodes import node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish

region(gateway("quay", 0), name="bay")
region(gateway("depot", 1, storage_mib=16), gateway("pier", 2), link("depot", "pier"), name="hill")
treat("bay", "hill", "--link", "quay", "depot", "--carrier", "wifi")
if not CONTROL:
    treat("bay", "hill", "--link", "quay", "pier", "--carrier", "wifi")
    window = f"every_s = 86400\nfor_s = 1800\noffset_s = {(int(time.time()) + 43200) % 86400}\n"
    text = open("bay.toml").read()
    open("bay.toml", "w").write(text.replace('b = "pier (hill)"\n', 'b = "pier (hill)"\n' + window))
    operator("bay", "sign")
treat("hill", "bay"), treat("bay", "hill")
ana, hal = resident("ana", "quay", "bay"), resident("hal", "depot", "hill")
dee, eve, fay = (resident(who, "depot", "hill") for who in ("dee", "eve", "fay"))
app("ana", "add", hal), app("hal", "add", ana)
start("quay", 0, "bay", [(BASE + 6, Reach().port)]), start("depot", 1, "hill"), start("pier", 2, "hill")
Wifi("ana", 0), Wifi("hal", 1), run("ana"), run("hal")
for who, to, size in [("hal", eve, 2_500_000), ("ana", dee, 5_500_000)]:
    open("file", "wb").write(os.urandom(size))
    app(who, "send", "--to", to, "--file", "file")
time.sleep(10)
assert send("ana", "hal", "Hello", "delivered", 60) and send("ana", fay, "Call me", "saved")
time.sleep(40)
finish(
    send("ana", "hal", "Come to us", "delivered", 180),
    "Hal has the text within 3 minutes",
    f"he lacks it; Quay's borders are {node_status(0)['node'].get('borders')}, and its problems {node_status(0)['problems']}",
)
