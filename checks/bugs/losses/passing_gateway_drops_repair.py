"""Ana's photo is saved at hall, and waits for Ben at his home, quay. Her phone is then at shed for 3 s, too short to upload it again, and goes off.
Quay then gets a new card. Hall is sound, and should send its copy again. In the control her phone never attaches at shed."""

import json
import os
import shutil
import time

from apps import app, friends, lines, page
from nodes import node, node_counts, node_status
from proxies import AccessPoint
from regions import gateway, link, region
from rig import CONTROL, finish, kill, stop, until

region(gateway("hall", 0), gateway("shed", 1), gateway("quay", 2), link("hall", "shed"), link("hall", "quay"))
hall_wifi, shed_wifi, quay_wifi = AccessPoint("hall", 0), AccessPoint("shed", 1), AccessPoint("quay", 2)
ana, ben = friends("hall", "quay")
node("hall"), node("shed")
quay = node("quay")
assert until(lambda: node_counts(0).get("reachable_nodes") == 3, 30)
assert lines("ben", "status")[0]["gateway"] == "quay"
open("photo.jpg", "wb").write(os.urandom(3_000_000))
app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--until", "saved")


def kept(i):
    return node_status(i)["node"]["kept_for_repair"]


assert until(lambda: kept(0) == 1, 30)
hall_wifi.is_up, quay_wifi.is_up, shed_wifi.bytes_per_s = False, False, 125_000
if not CONTROL:
    phone = page("ana", 0)
    assert until(lambda: node_status(1)["node"]["attached_apps"], 30)
    time.sleep(3)
    stop(phone)
hall_wifi.is_up, quay_wifi.is_up, shed_wifi.bytes_per_s = True, True, None
time.sleep(45)
copies = [kept(0), kept(1)]
kill(quay), shutil.rmtree("cove/nodes/quay/data")
node("quay"), page("ben", 1)
is_shown = until(lambda: "photo.jpg" in json.dumps(lines("ben", "list", "ana")) or time.sleep(2), 200)
finish(
    is_shown,
    "Ben has the saved photo within 200 s",
    f"shown={bool(is_shown)}; before quay lost its card, hall and shed kept {copies} copies; hall counts {node_status(0)['node']['counts']}",
)
