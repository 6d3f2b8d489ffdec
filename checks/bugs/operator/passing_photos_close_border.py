"""Hill's Depot, at the border, and College have 64 MiB each. People in Bay send 24 photos of 3 MB, each to another resident of College whose phone is off.
Ana in Bay then sends an emergency to Hal, whose app is open at Hill's empty gateway Mill, beyond Depot. No link or node fails.
Right: Hal has it within seconds. (CONTROL: there are 14 photos, so that College is as full, and fewer wait at Depot.)"""

import os
import time

from apps import app, resident, send
from counties import Wifi, run, start, treaty
from listings import texts
from nodes import node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(gateway("quay", 0, storage_mib=256), name="bay")
region(
    gateway("depot", 1),
    gateway("college", 2),
    gateway("mill", 3),
    link("depot", "college"),
    link("depot", "mill"),
    name="hill",
)
treaty("bay", "hill", "--link", "quay", "depot", "--carrier", "wifi")
ana, hal = resident("ana", "quay", "bay"), resident("hal", "mill", "hill")
app("ana", "add", hal), app("hal", "add", ana)
start("quay", 0, "bay"), start("depot", 1, "hill"), start("college", 2, "hill"), start("mill", 3, "hill")
Wifi("ana", 0), Wifi("hal", 3), run("ana"), run("hal")
assert send("ana", "hal", "Hello", "delivered", 60)
open("photo", "wb").write(os.urandom(3_000_000))
for n in range(14 if CONTROL else 24):
    resident(f"sender{n}", "quay", "bay"), Wifi(f"sender{n}", 0)
    app(f"sender{n}", "send", "--to", resident(f"friend{n}", "college", "hill"), "--file", "photo")
time.sleep(45)
assert send("ana", "hal", "The dam has gone", "saved", 20, "--emergency")
finish(
    until(lambda: time.sleep(2) or len(texts("hal", "ana")) == 2, 120),
    "Hal has the emergency within 2 minutes",
    f"he has {texts('hal', 'ana')}; Depot holds {node_counts(1)['store']['live_bytes']} B of 64 MiB; Quay says "
    f"{[it['cause'] for it in node_status(0)['problems']]}",
)
