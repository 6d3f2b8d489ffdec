"""Bay keeps messages for 14 days. At a shelter in Hill, Bea takes Ana's call, puts it back and ends her shift. Ana's phone dies. Bob starts his shift in Bay four days later.
Right: he has the call as new. Needs libfaketime. (CONTROL: two days pass.)"""

import os
import time

from apps import app, lines, resident, take_plan
from clocks import later_clocks
from commands import status
from counties import Wifi, appoint, run, start, treaty
from desks import queue
from evacuation import BAY, HILL, WORDS
from regions import gateway, region
from rig import CONTROL, finish, stop, until

os.environ.update(later_clocks(0))
region("lifetime_days = 14\n", gateway("quay", BAY), name="bay"), region(gateway("depot", HILL), name="hill")
appoint("bea", "quay", "bay"), appoint("bob", "quay", "bay")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bea", "bob", of="bay"), resident("ana", "quay", "bay")
start("depot", HILL, "hill"), start("quay", BAY, "bay")
Wifi("ana", HILL), Wifi("bob", BAY), Wifi("bea", HILL)
pages = [run("bea"), run("ana")]
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
time.sleep(3), app("ana", "call", WORDS, "--until", "saved")
[call] = until(lambda: time.sleep(1) or lines("bea", "calls"), 60)
app("bea", "mark", "taken", call["id"]), time.sleep(4)
app("bea", "mark", "new", call["id"]), time.sleep(4)
stop(*pages), later_clocks(48 if CONTROL else 96), time.sleep(15), run("bob")
finish(
    until(lambda: time.sleep(2) or queue("bob") == [(WORDS, "shown")], 70),
    "Bob has the call that was put back",
    f"he has {queue('bob')}",
)
