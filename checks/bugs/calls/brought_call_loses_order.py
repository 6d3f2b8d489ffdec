"""Ana adds to her call on the road, with no gateway in reach, and arrives in Hill, which has a treaty with her county. Hal has
the call there, and his colleague Ida then starts her app. Right: both read her words in the order of writing.
(CONTROL: she has been in Hill before she writes, so the call waits for Hill's desks.)"""

import time

from apps import app, resident, take_plan
from commands import status
from counties import Wifi, appoint, run, start, treaty
from listings import calls
from regions import gateway, region
from rig import CONTROL, finish, until

WORDS = [
    "We are in the cellar",
    "Now in the kitchen",
    "Now upstairs",
    "Now in the attic",
    "Now on the roof",
    "Now in the neighbour's boat",
]

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay"), appoint("hal", "depot", "hill"), appoint("ida", "depot", "hill")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("hal", "ida", of="hill"), resident("ana", "quay", "bay"), start("depot", 1, "hill")
wifi, _, _ = Wifi("ana", 1 if CONTROL else None), Wifi("hal", 1), Wifi("ida", 1)
run("hal"), run("ana")
if CONTROL:
    assert until(lambda: status("ana")["host"], 60)
    wifi.join(None)
    assert until(lambda: not status("ana")["gateway"], 60)
for words in WORDS:
    app("ana", "call", words, "--until", "waiting")
    time.sleep(2)
wifi.join(1)
assert until(lambda: len(calls("hal")) == len(WORDS), 90)
run("ida")
assert until(lambda: len(calls("ida")) == len(WORDS), 90)
finish(
    calls("hal") == calls("ida") == WORDS,
    "both dispatchers read her words in order",
    f"Hal reads {calls('hal')}, and Ida {calls('ida')}",
)
