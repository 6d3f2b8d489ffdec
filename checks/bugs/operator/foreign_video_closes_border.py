"""Hill's border gateway Depot has 16 MiB, and Wi-Fi to College. Ana in Bay sends one video of 8 MB to Dee at Depot, whose phone is off.
She then sends an emergency and a text to Hal, whose app is open at College. No link or node fails, and Depot's store is half empty.
Right: Hal has both within seconds. (CONTROL: the same video comes from Hal, so Depot is as full.)"""

import os
import time

from apps import app, resident, send
from counties import Wifi, run, start, treaty
from listings import texts
from nodes import node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(gateway("quay", 0), name="bay")
region(gateway("depot", 1, storage_mib=16), gateway("college", 2), link("depot", "college"), name="hill")
treaty("bay", "hill", "--link", "quay", "depot", "--carrier", "wifi")
ana, dee, hal = (
    resident("ana", "quay", "bay"),
    resident("dee", "depot", "hill"),
    resident("hal", "college", "hill"),
)
app("ana", "add", hal), app("hal", "add", ana)
start("quay", 0, "bay"), start("depot", 1, "hill"), start("college", 2, "hill")
Wifi("ana", 0), Wifi("hal", 2), run("ana"), run("hal")
assert send("ana", "hal", "Hello", "delivered", 60)
open("video", "wb").write(os.urandom(8_000_000))
app("hal" if CONTROL else "ana", "send", "--to", dee, "--file", "video")
assert until(lambda: node_counts(1)["store"]["live_bytes"] > 8_000_000, 60)
assert send("ana", "hal", "The dam has gone", "saved", 20, "--emergency") and send(
    "ana", "hal", "Come to us", "saved"
)
finish(
    until(lambda: time.sleep(2) or len(texts("hal", "ana")) == 3, 150),
    "Hal has the emergency and the text within 150 s",
    f"he has {texts('hal', 'ana')}; Depot holds {node_counts(1)['store']['live_bytes']} B of 16 MiB; the problems of Quay and Depot are "
    f"{[[it['cause'] for it in node_status(i)['problems']] for i in (0, 1)]}",
)
