"""Bea, a dispatcher of Bay, works from a shelter in Hill. Her colleague Bob is off. Ana calls from her home in Bay, and the border is up.
Right: Bea gets the call. She takes it, and Bob sees that when he starts his app. (CONTROL: Bea is in Bay.)"""

import time

from apps import app, lines
from commands import status
from counties import Wifi, run, start
from desks import queue
from evacuation import WORDS, found_counties
from listings import calls
from rig import CONTROL, finish, until

found_counties("bea", "bob"), start("quay", 0, "bay")
Wifi("ana", 0), Wifi("bob", 0), Wifi("bea", 0 if CONTROL else 1), run("bea"), run("ana")
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
app("ana", "call", WORDS, "--until", "saved")
if until(lambda: time.sleep(2) or WORDS in calls("bea"), 90):
    app("bea", "mark", "taken", lines("bea", "calls")[0]["id"])
run("bob")
finish(
    until(lambda: time.sleep(1) or queue("bob") == [(WORDS, "taken")], 30),
    "Bea has the call, and Bob knows that",
    f"she has {queue('bea')}, and he has {queue('bob')}",
)
