"""Bay is in two parts, which only Hill joins. Nobody is at Bea's laptop at the quay, and Bob's app runs at the cape. Ana calls at the quay.
Right: the call goes on to Bob after a minute, and Bea's list shows his take. (CONTROL: Bay's own link between the two is not cut.)"""

import time

from apps import app, lines, resident, take_plan
from commands import status
from counties import Reach, Wifi, appoint, run, start, treaty
from desks import queue
from evacuation import WORDS
from listings import calls
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, until

region(gateway("quay", 0), gateway("cape", 1), link("quay", "cape"), name="bay")
region(gateway("depot", 2), name="hill")
appoint("bea", "quay", "bay"), appoint("bob", "cape", "bay")
treaty("bay", "hill", "--link", "quay", "depot", "--link", "cape", "depot")
take_plan("bea", "bob", of="bay"), resident("ana", "quay", "bay")
cut = [] if CONTROL else [(BASE + 3, Reach().port)]
start("quay", 0, "bay", cut), start("cape", 1, "bay"), start("depot", 2, "hill")
for who, i in ("bea", 0), ("bob", 1), ("ana", 0):
    Wifi(who, i), run(who)
assert until(lambda: all(status(who)["gateway"] for who in ["bea", "bob", "ana"]), 60)
time.sleep(5)
app("ana", "call", WORDS, "--until", "saved")
if until(lambda: time.sleep(2) or WORDS in calls("bob"), 120):
    app("bob", "mark", "taken", lines("bob", "calls")[0]["id"])
finish(
    until(lambda: time.sleep(1) or queue("bea") == [(WORDS, "taken")], 30),
    "Bob has the call, and Bea knows of his take",
    f"he has {queue('bob')}, and she has {queue('bea')}",
)
