"""Bay is dark. It lists Bea, who is off, and Bob, who works from a shelter in Hill, which has a treaty and no desk. Ana of Bay calls at that shelter.
Right: Bob gets the call. It waits for Bea alone. (CONTROL: it is Bea who is there.)"""

import time

from apps import app, resident
from counties_rig import Wifi, appoint, calls, run, start, status, take_plan, treaty
from desks import stages
from regions import gateway, region
from rig import CONTROL, finish, until

WORDS = "My father can't breathe"

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay"), appoint("bob", "quay", "bay")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bay", "bea", "bob"), resident("ana", "quay", "bay")
start("depot", 1, "hill")
who = "bea" if CONTROL else "bob"
wifi = Wifi("ana")
Wifi(who, 1), run(who), run("ana")
assert until(lambda: status(who)["gateway"], 60)
time.sleep(5)
app("ana", "call", WORDS, "--until", "waiting")
wifi.join(1)
finish(
    until(lambda: time.sleep(2) or WORDS in calls(who), 80),
    "the dispatcher at the caller's gateway has the call",
    f"{who} has {calls(who)}, and Ana sees {stages('ana')}",
)
