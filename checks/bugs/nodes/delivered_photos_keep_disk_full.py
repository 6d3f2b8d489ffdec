"""Quay's card has 6 MiB free. Ana there sends Ben, whose phone is off, five photos of 1 MB, and long texts until the card is full. They wait at his home Hill, where he
then gets them all. Both apps stay open, and the link stays up. Right: they turn "delivered", and Quay frees them and recovers by itself.
(CONTROL: she stops just short of a full card.) Needs unshare, mount and ip."""

import base64
import os
from collections import Counter

import isolated  # noqa: F401
from apps import app, friends, lines, resident, send
from counties import Wifi, run, start
from folders import DATA, mount
from listings import texts
from nodes import node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
friends("quay", "hill")
os.mkdir(DATA), mount("-t", "tmpfs", "-o", "size=6m", "card", DATA)
start("quay", 0, "cove"), start("hill", 1, "cove")
Wifi("ana", 0), Wifi("ben", 1), run("ana")
for _ in range(5):
    open("photo", "wb").write(os.urandom(1_000_000))
    app("ana", "send", "--to", "ben", "--file", "photo")
n = 0
while n < (50 if CONTROL else 400) and send(
    "ana", "ben", base64.b64encode(os.urandom(6000)).decode(), "saved", 15
):
    n += 1
print(n, node_status(0)["problems"])
run("ben")
assert until(lambda: len(texts("ben", "ana")) >= 5 + n, 60)
resident("cy", "quay"), Wifi("cy", 0)
finish(
    send("cy", resident("di", "quay"), "The road is open", "saved", 150),
    "once Ben has all the mail, Quay frees it, and saves a text within 150 s",
    f"it saves none; Ana sees {Counter(it['state'] for it in lines('ana', 'list', 'ben'))}; Quay holds "
    f"{node_status(0)['node']['store']['live_bytes']} B, and says {[it['cause'] for it in node_status(0)['problems']]}",
)
