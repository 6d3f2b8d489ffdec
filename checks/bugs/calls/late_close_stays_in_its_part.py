"""Bay is in two parts, which only Hill joins, and a desk in each shows Ana's call. Hill's depot goes dark, and Bea closes the call. Four days later the depot is back.
Right: Bob learns of the close. Needs libfaketime. (CONTROL: it is back after two days.)"""

import os
import time

from apps import app, lines, resident, take_plan
from clocks import later_clocks
from commands import status
from counties import Reach, Wifi, appoint, run, start, treaty
from desks import queue
from evacuation import WORDS
from nodes import start_node
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, stop, until

os.environ.update(later_clocks(0))
region(gateway("quay", 0), gateway("cape", 1), link("quay", "cape"), name="bay")
region(gateway("depot", 2), name="hill")
appoint("bea", "quay", "bay"), appoint("bob", "cape", "bay")
treaty("bay", "hill", "--link", "quay", "depot", "--link", "cape", "depot")
take_plan("bea", "bob", of="bay"), resident("ana", "quay", "bay")
quay = start("quay", 0, "bay", [(BASE + 3, Reach().port)])
_, depot = start("cape", 1, "bay"), start("depot", 2, "hill")
for who, i in ("bea", 0), ("bob", 1), ("ana", 0):
    Wifi(who, i), run(who)
assert until(lambda: all(status(who)["gateway"] for who in ["bea", "bob", "ana"]), 60)
time.sleep(5), app("ana", "call", WORDS, "--until", "saved")
[call] = until(lambda: time.sleep(2) or lines("bob", "calls"), 120)
time.sleep(3), stop(depot), time.sleep(10)
app("bea", "mark", "closed", lines("bea", "calls")[0]["id"]), time.sleep(3)
later_clocks(48 if CONTROL else 96), time.sleep(12), start_node("depot", 2, 60, "hill")
finish(
    until(lambda: time.sleep(2) or not lines("bob", "calls"), 60),
    "Bob has no open call",
    f"he has {queue('bob')}, and Bea {queue('bea')}",
)
