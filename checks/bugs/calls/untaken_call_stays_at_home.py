"""Bea's app runs in Bay with nobody at it, and shows Ana's call. Bob, Bay's other dispatcher, works from Hill, and the border is up.
Right: the call, which nobody takes, reaches him. (CONTROL: he works in Bay.)"""

import time

from apps import app
from commands import status
from counties import Wifi, run, start
from desks import stages
from evacuation import BAY, HILL, WORDS, found_counties
from listings import calls
from rig import CONTROL, finish, until

found_counties("bea", "bob"), start("quay", BAY, "bay")
Wifi("ana", BAY), Wifi("bea", BAY), Wifi("bob", BAY if CONTROL else HILL)
run("ana"), run("bea"), run("bob")
assert until(lambda: all(status(who)["gateway"] for who in ("ana", "bea", "bob")), 60)
time.sleep(5)
app("ana", "call", WORDS, "--until", "saved")
assert until(lambda: time.sleep(1) or WORDS in calls("bea"), 30)
finish(
    until(lambda: time.sleep(2) or WORDS in calls("bob"), 200),
    "Bob has the call",
    f"he has {calls('bob')}, and Ana sees {stages('ana')}",
)
