"""Eva from Hill shelters on Bay's isle, which is cut off. Hal in Hill sends her an emergency. She goes home, gets it there, and he sees "delivered".
Right: within 90 s no node says that it can't leave. (CONTROL: she goes to Bay's quay instead.)"""

import os
import time

from apps import lines, resident, send
from counties import Reach, Wifi, run, start, treaty
from nodes import node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

region(gateway("quay", 0), gateway("isle", 1), link("isle", "quay"), name="bay")
region(gateway("depot", 2), name="hill")
treaty("bay", "hill", "--link", "quay", "depot")
hal, eva = resident("hal", "depot", "hill"), resident("eva", "depot", "hill")
cable = Reach(BASE)
start("quay", 0, "bay"), start("isle", 1, "bay", [(BASE, cable.port)]), start("depot", 2, "hill")
Wifi("hal", 2), run("hal")
hers = Wifi("eva", 1)
run("eva")
assert send("hal", eva, "Hello", "delivered", 60)
cable.lead_to(None), time.sleep(10)
assert send("hal", eva, "Come home", "saved", 20, "--emergency")
time.sleep(35)
hers.join(0 if CONTROL else 2)
assert until(lambda: lines("hal", "list", eva)[-1]["state"] == "delivered", 60)
time.sleep(10)


def alarm():
    return node_status(0)["stuck_emergency"]


finish(
    until(lambda: not alarm() or time.sleep(2), int(os.environ.get("WATCH", 80))),
    "no node lists a delivered emergency as stuck",
    f"the quay lists {alarm()}",
)
