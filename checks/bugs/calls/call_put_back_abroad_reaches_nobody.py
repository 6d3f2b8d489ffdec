"""Ana and Bea, a dispatcher of Bay, are at a shelter in Hill, and the border is up. Ana calls. Bea takes the call, puts it back and ends her shift. Bob starts his in Bay.
Right: he has the call as new. It never comes to him. (CONTROL: Bea is in Bay.)"""

import time

from apps import app, lines, resident
from counties_rig import Wifi, appoint, run, start, status, take_plan, treaty
from desks import queue, stages
from regions import gateway, region
from rig import CONTROL, finish, stop, until

WORDS = "My father can't breathe"

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay"), appoint("bob", "quay", "bay")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bay", "bea", "bob"), resident("ana", "quay", "bay")
start("quay", 0, "bay"), start("depot", 1, "hill")
Wifi("ana", 1), Wifi("bob", 0), Wifi("bea", 0 if CONTROL else 1)
bea, _ = run("bea"), run("ana")
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
time.sleep(3)
app("ana", "call", WORDS, "--until", "saved")
hers = until(lambda: time.sleep(1) or lines("bea", "calls"), 30)
for call in hers:
    app("bea", "mark", "taken", call["id"]), time.sleep(4)
    app("bea", "mark", "new", call["id"]), time.sleep(2)
stop(bea), run("bob")
finish(
    until(lambda: time.sleep(2) or queue("bob") == [(WORDS, "shown")], 80),
    "Bob has the call that was put back",
    f"he has {queue('bob')}, and Ana sees {stages('ana')}",
)
