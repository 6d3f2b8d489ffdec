"""A gateway with no link holds a text for Ben, who is away. It is restarted, and is idle for two minutes. Nobody touches its folders.
Ana then sends another text, is told "saved" and leaves, and the gateway's data folder is wiped.
Right: it lists no problem, and Ben gets both texts from the second folder. (CONTROL: it is not restarted.)"""

import os
import shutil
import time

from apps import friends, lines, send
from nodes import node_status, start_first
from regions import gateway, region
from rig import CONTROL, finish, kill, stop, until

region(gateway("hall", 0))
friends("hall", "hall")
[hall] = start_first("hall")
assert send("ana", "ben", "First", "saved")
time.sleep(2)
if not CONTROL:
    stop(hall)
    [hall] = start_first("hall")
time.sleep(int(os.environ.get("IDLE", 130)))
problems = node_status(0)["problems"]
assert send("ana", "ben", "Second", "saved")
time.sleep(float(os.environ.get("LATER", 0.5)))
kill(hall)
shutil.rmtree("cove/nodes/hall/data")
start_first("hall")


def shown():
    return [line["text"] for line in lines("ben", "list", "ana")]


has_both = until(lambda: shown() == ["First", "Second"] or time.sleep(2), 20)
finish(
    has_both and not problems,
    "no problem is listed, and Ben gets both texts",
    f"the problems were {problems}, and Ben has {shown()}",
)
