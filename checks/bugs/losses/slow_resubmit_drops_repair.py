"""Ana's photo is saved at hall, and waits for Ben at his home, quay. She opens her app again at hall, on a Wi-Fi too slow to upload it once more
in 100 s, and closes it. Quay then gets a new card. Hall is sound, and should send its copy again. (CONTROL: she leaves her app closed.)"""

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
hall_wifi = AccessPoint("hall", 0)
ana, ben = friends("hall", "quay")
node("hall")
quay = node("quay")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
assert lines("ben", "status")[0]["gateway"] == "quay"
open("photo.jpg", "wb").write(os.urandom(3_000_000))
app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--until", "saved")


def kept():
    return node_status(0)["node"]["kept_for_repair"]


assert until(lambda: kept() == 1, 30)
hall_wifi.bytes_per_s = 25_000
if not CONTROL:
    phone = page("ana", 0)
    assert until(lambda: lines("ana", "status")[0]["gateway"] == "hall", 30)
    until(lambda: node_status(0)["node"]["counts"].get("disowned"), 100)
    assert [m["state"] for m in lines("ana", "list", "ben")] == ["saved"]
    stop(phone)
copies = kept()
kill(quay), shutil.rmtree("cove/nodes/quay/data")
node("quay"), page("ben", 1)
is_shown = until(lambda: "photo.jpg" in json.dumps(lines("ben", "list", "ana")) or time.sleep(2), 150)
finish(
    is_shown,
    "Ben has the saved photo within 150 s",
    f"shown={bool(is_shown)}; before quay lost its card, hall kept {copies} copies; hall counts {node_status(0)['node']['counts']}",
)
