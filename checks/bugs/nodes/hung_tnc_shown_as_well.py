"""The isle's ACKMODE TNC hangs for good: its port opens, and it neither sends, reports nor hears. A text waits for it.
Right: once the node has found that, the problem stays in its status until it is over. (CONTROL: the TNC's port is closed instead.)"""

import isolated  # noqa: F401

# isort: split
import os
import time
import tty

from apart import keep_apart
from apps import friends, send
from desks import attach
from nodes import node_status, start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, harbor, until

air, (board, port) = Air(BASE + 12), os.openpty()
tty.setraw(port), air.plug(board), os.symlink(os.ttyname(port), "tnc")
region(
    gateway("hall", 0) + modem(tcp=f"127.0.0.1:{BASE + 12}"),
    gateway("isle", 1) + modem(device=os.path.abspath("tnc")),
    channel("hall", "isle"),
)
friends("hall", "isle")
keep_apart(hall=["ana"], isle=["ben"])
start_first("hall", "isle"), attach("ana", 0), attach("ben", 1)
assert send("ben", "ana", "All well", "delivered", 60)
air.deaf.add(board)
if CONTROL:
    air.modems.remove(board), time.sleep(0.2), os.unlink("tnc"), os.close(board), os.close(port)
assert send("ben", "ana", "Bring water", "saved")
assert until(lambda: "hung" in open("isle.log").read() or CONTROL, 90)
looks = [time.sleep(1) or node_status(1)["problems"] for _ in range(75)]
named = sum(any(it["part"] == "modem" for it in look) for look in looks)
watch = harbor("watch", "cove/nodes/isle", "--once", must=False).stdout
finish(
    named >= 72,
    "the hung modem is named at each look",
    f"it is named at {named} of 75, and the status has {node_status(1)['modems']}; the watch says {watch}",
)
