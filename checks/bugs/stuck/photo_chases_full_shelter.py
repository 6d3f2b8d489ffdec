"""Ben was last at a shelter of 4 MiB, which holds a video of 2 MB for someone whose phone is off. Ana, at their common home, sends him a photo of 2 MB, and
he then comes home. No node or link has a fault. The home holds the photo, and should hand it to him. In the control the shelter holds no video."""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until


def send_file(who, to):
    open("file.bin", "wb").write(os.urandom(2_000_000))
    app(who, "send", "--to", to, "--file", "file.bin", "--timeout-s", 90)


def has_photo():
    return any(m["state"] == "received" and m["file"] for m in lines("ben", "list", ana))


region(gateway("quay", 0), gateway("shelter", 1, storage_mib=4), link("quay", "shelter"))
ana, ben, dee = resident("ana", "quay"), resident("ben", "quay"), resident("dee", "shelter")
resident("eve", "shelter")
node("shelter")
assert until(lambda: app("ben", "status", must=False).returncode == 0, 60)
CONTROL or send_file("eve", dee)
node("quay")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 60)
page("ana", 0)
assert until(lambda: lines("ana", "status")[0]["gateway"] == "quay", 60)
time.sleep(3)
send_file("ana", ben)
assert until(lambda: node_status(0)["node"]["counts"].get("redirected"), 30)
time.sleep(5)
page("ben", 1)
assert until(lambda: lines("ben", "status")[0]["gateway"] == "quay", 60)
assert send("ana", ben, "Did you get the photo?", "delivered", 60)
is_shown = until(lambda: has_photo() or time.sleep(2), 75)
finish(
    is_shown,
    "the saved photo is shown",
    f"Ben has {[m['text'] or m['state'] for m in lines('ben', 'list', ana)]}; the home, where both are attached, has queued "
    f"{node_status(0)['node']['queued']} and lists {node_status(0)['problems']}; the shelter drops {node_status(1)['node']['drops']}",
)
