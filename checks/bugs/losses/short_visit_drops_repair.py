"""Ana's photo is saved at hall, and waits for Ben at his home, quay. She never moves. She opens her app at hall again, at 600 kbit/s, for 95 s at most, which is too
short to upload the photo anew. Quay then gets a new card. Hall is sound, and should send its copy again. In the control she leaves her app closed."""

import json
import os
import shutil
import time

from apps import app, friends, lines, page
from nodes import node, node_counts, node_status
from proxies import AccessPoint
from regions import gateway, link, region
from rig import CONTROL, finish, kill, stop, until

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
hall_wifi, quay_wifi = AccessPoint("hall", 0), AccessPoint("quay", 1)
ana, ben = friends("hall", "quay")
node("hall")
quay = node("quay")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
assert lines("ben", "status")[0]["gateway"] == "quay"
open("photo.jpg", "wb").write(os.urandom(8_000_000))
app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--until", "saved")


def kept():
    return node_status(0)["node"]["kept_for_repair"]


assert until(lambda: kept() == 1, 30)
quay_wifi.is_up, hall_wifi.bytes_per_s = False, 75_000
phone = None if CONTROL else page("ana", 0)
until(lambda: node_status(0)["node"]["counts"].get("disowned"), 95)
phone and (stop(phone))
quay_wifi.is_up, hall_wifi.bytes_per_s = True, None
time.sleep(3)
copies = node_status(0)["node"]["store"]["bundles"]
kill(quay), shutil.rmtree("cove/nodes/quay/data")
node("quay"), page("ben", 1)
is_shown = until(lambda: "photo.jpg" in json.dumps(lines("ben", "list", "ana")) or time.sleep(2), 150)
finish(
    is_shown,
    "Ben has the saved photo within 150 s",
    f"shown={bool(is_shown)}; before quay lost its card, hall had {copies} copies; it counts {node_status(0)['node']['counts']}",
)
