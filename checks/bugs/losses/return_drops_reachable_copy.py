"""Ana's video for Ben, whose phone is off, is saved at their home gateway. She restores her backup at a shelter that is cut off, which saves the video too, and is
then lost. She is on her home's Wi-Fi for 15 s, too short for an upload. Right: Ben gets the video, which his gateway had. (CONTROL: she doesn't pass by.)"""

import os
import time

from apps import app, lines, page, resident, send
from desks import attach
from nodes import node, node_status
from proxies import AccessPoint
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

PASSPHRASE = "four words at least\n"
region(
    gateway("quay", 0),
    gateway("hall", 1),
    gateway("ridge", 2, kind="relay", apps=None),
    link("quay", "ridge"),
    link("ridge", "hall"),
)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
wifi = AccessPoint("quay", 0)
node("quay")
assert send("ana", ben, "Hello", "saved", 30)
app("ben", "list")
open("video.mp4", "wb").write(os.urandom(5_000_000))
app("ana", "send", "--to", ben, "--file", "video.mp4", "--until", "saved")
app("ana", "backup", "backup", input=PASSPHRASE)
wifi.is_up = False
hall = node("hall")
app("laptop", "restore", "backup", input=PASSPHRASE)
laptop = attach("laptop", 0)
assert until(lambda: node_status(1)["node"]["store"]["live_bytes"] > 5_000_000, 60)
# Past the minute in which a release is said again anyway.
time.sleep(70)
kill(laptop), kill(hall)
wifi.is_up = True
if not CONTROL:
    wifi.bytes_per_s = 100_000
    laptop = attach("laptop", 1)
    time.sleep(15)
    kill(laptop)
    wifi.bytes_per_s = None
page("ben", 2)
finish(
    until(lambda: any(line["file"] for line in lines("ben", "list", ana)), 40),
    "Ben gets the video",
    f"he has {[(it['state'], it['text']) for it in lines('ben', 'list', ana)]}; quay holds {node_status(0)['node']['store']['live_bytes']} bytes",
)
