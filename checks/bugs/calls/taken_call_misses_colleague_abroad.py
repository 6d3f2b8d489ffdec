"""Ana calls while both of Bay's dispatchers are off. Bea starts in Bay, takes the call, and leaves it open as her shift ends. Bob starts his from Hill, with the border up.
Right: he has the open call. (CONTROL: he starts in Bay.)"""

import time

from apps import app, lines
from counties import Wifi, run, start
from desks import queue, stages
from evacuation import BAY, HILL, WORDS, found_counties
from rig import CONTROL, finish, stop, until

found_counties("bea", "bob"), start("quay", BAY, "bay")
Wifi("ana", BAY), Wifi("bea", BAY), Wifi("bob", BAY if CONTROL else HILL), run("ana")
app("ana", "call", WORDS, "--until", "saved"), time.sleep(5)
bea = run("bea")
[call] = until(lambda: time.sleep(1) or lines("bea", "calls"), 30)
app("bea", "mark", "taken", call["id"])
assert until(lambda: time.sleep(1) or stages("ana")[0][0] == "taken", 30)
time.sleep(3), stop(bea), run("bob")
finish(
    until(lambda: time.sleep(2) or queue("bob"), 60),
    "Bob has the open call",
    f"he has {queue('bob')}, and Ana sees {stages('ana')}",
)
