"""Ana sends a 3 MB file over a steady Wi-Fi of 160 kbit/s, which takes 150 s. It must be saved in the end, or refused.
(CONTROL: the file has 2 MB, which takes 100 s.)"""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from proxies import Narrow, move_port
from regions import gateway, region
from rig import BASE, CONTROL, finish, until

region(gateway("quay", 0))
resident("ana", "quay")
ben = resident("ben", "quay")
move_port("quay", BASE + 1, BASE + 14), node("quay")
wifi = Narrow(BASE + 1, BASE + 14, 160_000)
assert until(lambda: node_status(0), 10)
page("ana", 0)
assert send("ana", ben, "Here it comes", "saved")
open("video.bin", "wb").write(os.urandom(2_000_000 if CONTROL else 3_000_000))
app("ana", "send", "--to", ben, "--until", "waiting", "--file", "video.bin")


def state():
    return lines("ana", "list", ben)[-1]["state"]


is_over = until(lambda: time.sleep(2) or state() in ("saved", "refused"), 420)
finish(
    is_over,
    "within 420 s the file is saved or refused",
    f"it is {state()!r}, after {wifi.bytes[0] / 1e6:.1f} MB went up in {wifi.connections} connections; drops {node_status(0)['node']['drops']}",
)
