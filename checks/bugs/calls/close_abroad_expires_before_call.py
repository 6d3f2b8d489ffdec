"""Bay keeps messages for 14 days. Bea, who works from Hill, takes and closes Ana's call. Her colleague Bob starts his next shift in Bay four days later.
Right: he has no open call. The call has outlived her letter, so he has it as new. Needs libfaketime. (CONTROL: two days pass.)"""

import os
import time

from apps import app, lines, resident, take_plan
from clocks import later_clocks
from commands import status
from counties import Wifi, appoint, run, start, treaty
from desks import queue, stages
from evacuation import BAY, HILL, WORDS
from regions import gateway, region
from rig import CONTROL, finish, stop, until

os.environ.update(later_clocks(0))
region("lifetime_days = 14\n", gateway("quay", BAY), name="bay"), region(gateway("depot", HILL), name="hill")
appoint("bea", "quay", "bay"), appoint("bob", "quay", "bay")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bea", "bob", of="bay"), resident("ana", "quay", "bay")
start("depot", HILL, "hill"), start("quay", BAY, "bay")
Wifi("ana", BAY), Wifi("bob", BAY), Wifi("bea", HILL)
pages = [run("bea"), run("ana")]
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
app("ana", "call", WORDS, "--until", "saved")
[call] = until(lambda: time.sleep(1) or lines("bea", "calls"), 60)
app("bea", "mark", "closed", call["id"])
assert until(lambda: time.sleep(1) or stages("ana")[0][0] == "closed", 30)
stop(*pages), later_clocks(48 if CONTROL else 96), time.sleep(15)
run("bea"), run("ana"), time.sleep(10), run("bob"), time.sleep(30)
finish(not lines("bob", "calls"), "Bob has no open call", f"he has {queue('bob')}, and Bea {queue('bea')}")
