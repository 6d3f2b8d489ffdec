"""Bay, Hill and Vale each have a Wi-Fi border with the other two, and Bay's Quay also has a daily ferry link to Hill, whose next call is in 12 hours.
The Wi-Fi between Bay and Hill fails. Ana, at Bay's other gateway, sends Hal in Hill an emergency and eight photos of 2 MB, each once the last is delivered.
Right: all go round through Vale, and Quay, which has 16 MiB, lists no stuck emergency. (CONTROL: there is no ferry link.)"""

import os
import time

from apps import app, resident, send
from counties import Reach, Wifi, operator, run, start, treat, treaty
from nodes import node_counts, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish

region(gateway("quay", 0, storage_mib=16), gateway("town", 3), link("town", "quay"), name="bay")
region(gateway("depot", 1), name="hill"), region(gateway("mill", 2), name="vale")
treat("bay", "hill", "--link", "quay", "depot", "--carrier", "wifi")
if not CONTROL:
    open("bay.toml", "a").write(
        '\n[[link]]\nname = "ferry"\na = "depot (hill)"\nb = "quay"\ncarrier = "wifi"\nrate_bps = 10_000_000\n'
        f"every_s = 86400\nfor_s = 1800\noffset_s = {(int(time.time()) + 43200) % 86400}\n"
    )
    operator("bay", "sign")
treat("hill", "bay")
(
    treaty("bay", "vale", "--link", "quay", "mill", "--carrier", "wifi"),
    treaty("hill", "vale", "--link", "depot", "mill", "--carrier", "wifi"),
)
treat("bay", "hill", "vale/region.plan"), treat("hill", "bay")
ana, hal = resident("ana", "town", "bay"), resident("hal", "depot", "hill")
app("ana", "add", hal), app("hal", "add", ana)
wifi, ferry = Reach(BASE + 3), Reach()
(
    start("quay", 0, "bay", [(BASE + 3, wifi.port)]),
    start("depot", 1, "hill", [(BASE, ferry.port)]),
    start("mill", 2, "vale"),
    start("town", 3, "bay"),
)
Wifi("ana", 3), Wifi("hal", 1), run("ana"), run("hal")
assert send("ana", "hal", "Hello", "delivered", 60)
wifi.lead_to(None)
time.sleep(40)
assert send("ana", "hal", "The dam has gone", "delivered", 90, "--emergency")
delivered = 0
while delivered < 8:
    open("photo", "wb").write(os.urandom(2_000_000))
    if app(
        "ana", "send", "--to", "hal", "--file", "photo", "--until", "delivered", "--timeout-s", 90, must=False
    ).returncode:
        break
    delivered += 1
problems = [it["cause"] for it in node_status(0)["problems"]]
finish(
    delivered == 8,
    "all 8 photos are delivered",
    f"{delivered} are; Quay holds {node_counts(0)['store']['live_bytes']} B, counts {node_counts(0)['drops']} and lists {problems}",
)
