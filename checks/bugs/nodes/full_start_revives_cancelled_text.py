"""A gateway with no links holds Ana's text for Ben. It starts on a disk that another program has filled, and Ana cancels the text there.
The operator then makes room. Right: Ben never gets it. (CONTROL: the disk has room.)"""

import isolated  # noqa: F401

# isort: split
import os
import shutil
import subprocess
import time

from apps import app, friends, lines, page
from folders import mount
from nodes import node_counts, start_node
from regions import gateway, region
from rig import CONTROL, TMP, finish, stop, until

region(gateway("quay", 0))
os.mkdir("pi"), mount("-t", "tmpfs", "-o", "size=80m", "card", TMP + "/pi")
shutil.copytree("cove/nodes", "pi/nodes"), friends("quay", "quay")
quay = start_node("quay", 0, 30, "pi")
number = lines("ana", "send", "--to", "ben", "Go to the bridge")[0]["id"]
time.sleep(3), stop(quay)
subprocess.run("touch pi/other" if CONTROL else "cat /dev/zero > pi/other", shell=True, capture_output=True)
start_node("quay", 0, 30, "pi"), time.sleep(8)
ana = page("ana", 2)
time.sleep(3), app("ana", "cancel", number), time.sleep(5), stop(ana)
held = node_counts()["store"]["bundles"]
os.unlink("pi/other"), time.sleep(70), page("ben", 1)
shown = until(lambda: [it["text"] for it in lines("ben", "list", "ana")], 10)
finish(
    not shown,
    "the cancelled text is not shown",
    f"the gateway held {held} after the cancel, and Ben has {shown}",
)
