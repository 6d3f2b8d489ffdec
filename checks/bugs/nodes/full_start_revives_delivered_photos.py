"""A gateway with no links holds Ana's photos for Ben. Its disk fills while it is stopped, and it starts on that. Ben reads them, Ana gets the
receipts, and that frees the disk. Right: the room stays free. (CONTROL: the disk has room.) HARBOR_OLD names a program for its first life."""

import isolated  # noqa: F401

# isort: split
import os
import shutil
import subprocess
import time

import rig
from apps import app, friends, lines, page
from folders import mount
from nodes import node_counts, start_node
from regions import gateway, region
from rig import CONTROL, HARBOR, TMP, finish, stop, until

region(gateway("quay", 0, storage_mib=256))
os.mkdir("pi"), mount("-t", "tmpfs", "-o", "size=80m", "card", TMP + "/pi")
shutil.copytree("cove/nodes", "pi/nodes"), friends("quay", "quay")
rig.HARBOR = os.environ.get("HARBOR_OLD", HARBOR)
quay = start_node("quay", 0, 30, "pi")
rig.HARBOR = HARBOR
for _ in range(5):
    open("photo", "wb").write(os.urandom(1_500_000))
    app("ana", "send", "--to", "ben", "--file", "photo")
time.sleep(5), stop(quay)
if not CONTROL:
    subprocess.run("cat /dev/zero > pi/other", shell=True, capture_output=True)
start_node("quay", 0, 30, "pi"), time.sleep(8), page("ben", 1), page("ana", 2)
assert until(lambda: [it["state"] for it in lines("ana", "list", "ben")] == ["delivered"] * 5, 90)
held = [time.sleep(10) or node_counts()["store"]["live_bytes"] // 1000 for _ in range(12)]
finish(held[-1] < 1000, "the delivered photos leave the store", f"its kB every 10 s: {held}")
