"""Ben from Bay's hall shelters at Hill's depot. Ana at the hall saves him a video and closes her app. While it crosses the border, and its copy crosses to
the school, the border link fails, and Cai saves a photo for someone else. The school then gets all pieces of both. Later the hall's data folder is wiped,
and Ben comes home. Right: he is shown the video. (CONTROL: the border fails before the video is saved.)"""

import os
import shutil
import time

from apps import app, lines, resident, send
from counties import Reach, Wifi, run, start, treaty
from nodes import node_counts, start_node
from proxies import Narrow
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, kill, until

RATE = 1_000_000
region(
    gateway("hall", 0),
    gateway("school", 1, listen=f"127.0.0.1:{BASE + 13}"),
    link("hall", "school").replace("10_000_000", str(RATE)),
    name="bay",
)
region(gateway("depot", 2), name="hill")
treaty("bay", "hill", "--link", "hall", "depot")
Narrow(BASE + 3, BASE + 13, RATE), Narrow(BASE + 14, BASE + 6, RATE)
border = Reach(BASE + 14)
ana, ben, _, dev = (resident(who, "hall", "bay") for who in ["ana", "ben", "cai", "dev"])
hall = start("hall", 0, "bay", [(BASE + 6, border.port)])
start("school", 1, "bay"), start("depot", 2, "hill")
Wifi("ana", 0), Wifi("cai", 0)
his = Wifi("ben", 2)
run("ben")
assert send("ana", ben, "Hello", "delivered", 60)
assert send("ben", ana, "I am at the depot", "saved", 60)
time.sleep(2), lines("ana", "list", ben)
open("video.bin", "wb").write(os.urandom(7_000_000)), open("photo.bin", "wb").write(os.urandom(100_000))
if CONTROL:
    border.lead_to(None), time.sleep(40)
app("ana", "send", "--to", ben, "--file", "video.bin")
time.sleep(5), border.lead_to(None)
assert until(lambda: node_counts(0)["in_mailboxes"], 45)
app("cai", "send", "--to", dev, "--file", "photo.bin")
assert until(lambda: node_counts(1)["mirrored_bytes"] > 7_100_000, 90)
time.sleep(10)
mirrored = node_counts(1)["mirrored_bytes"]
kill(hall), shutil.rmtree("bay/nodes/hall/data"), start_node("hall", 0, 60, "bay")
his.join(0)
finish(
    until(lambda: any(it["file"] for it in lines("ben", "list", ana)) or time.sleep(2), 90),
    "the saved video outlives one disk",
    f"Ben has {[it['text'] or 'a file' for it in lines('ben', 'list', ana)]}; the school mirrored {mirrored} B before the wipe, and now {node_counts(1)['mirrored_bytes']} B; the hall holds {node_counts(0)['store']['live_bytes']} B",
)
