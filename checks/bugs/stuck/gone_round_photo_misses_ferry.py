"""Bay, Hill and Vale each have a Wi-Fi border with the other two, and both of Hill's are down. Bay's Quay, which has 16 MiB, also has a daily ferry link to Hill.
Ana, at Bay's other gateway, sends Hal in Hill eight photos of 2 MB. Each goes round to Vale, which has no way on, and then loses power. Right: all are delivered when the ferry calls.
(CONTROL: Quay has 64 MiB, and so refuses nothing.)"""

import os
import time

from apps import app, lines, resident
from counties import Reach, Wifi, operator, run, start, treat, treaty
from nodes import node_counts
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, kill, until

calls_at = int(time.time()) + 120
region(
    gateway("quay", 0, storage_mib=64 if CONTROL else 16),
    gateway("town", 3),
    link("town", "quay"),
    name="bay",
)
region(gateway("depot", 1), name="hill"), region(gateway("mill", 2), name="vale")
treat("bay", "hill", "--link", "quay", "depot", "--carrier", "wifi")
open("bay.toml", "a").write(
    '\n[[link]]\nname = "ferry"\na = "depot (hill)"\nb = "quay"\ncarrier = "wifi"\nrate_bps = 10_000_000\n'
    f"every_s = 86400\nfor_s = 1800\noffset_s = {calls_at % 86400}\n"
)
operator("bay", "sign"), treat("hill", "bay")
treaty("bay", "vale", "--link", "quay", "mill", "--carrier", "wifi")
treaty("hill", "vale", "--link", "depot", "mill", "--carrier", "wifi")
treat("bay", "hill", "vale/region.plan"), treat("hill", "bay")
ana, hal = resident("ana", "town", "bay"), resident("hal", "depot", "hill")
app("ana", "add", hal), app("hal", "add", ana)
dead, ferry = Reach(), Reach()
start("quay", 0, "bay", [(BASE + 3, dead.port)]), start("town", 3, "bay")
start("depot", 1, "hill", [(BASE, ferry.port), (BASE + 6, dead.port)])
mill = start("mill", 2, "vale", [(BASE + 3, dead.port)])
Wifi("ana", 3), Wifi("hal", 1), run("ana"), run("hal")
time.sleep(15)
for _ in range(8):
    open("photo", "wb").write(os.urandom(2_000_000))
    app("ana", "send", "--to", "hal", "--file", "photo", "--timeout-s", 20)
    time.sleep(3)
kill(mill)
time.sleep(max(0, calls_at - time.time()))
ferry.lead_to(BASE)


def states():
    return [it["state"] for it in lines("ana", "list", "hal")]


finish(
    until(lambda: states() == ["delivered"] * 8, 40),
    "all 8 photos are delivered while the ferry is in",
    f"{states()}; Quay, Depot and Town hold {[node_counts(i)['store']['live_bytes'] for i in (0, 1, 3)]} B",
)
