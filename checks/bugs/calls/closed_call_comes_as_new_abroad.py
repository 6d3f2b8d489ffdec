"""Ana calls while both of Bay's dispatchers are off. Bea starts her shift in Bay, closes the call and ends her shift. Bob then starts his from Hill.
Right: he has no open call. (CONTROL: he starts it in Bay.)"""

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
app("bea", "mark", "closed", call["id"])
assert until(lambda: time.sleep(1) or stages("ana")[0][0] == "closed", 30)
time.sleep(3), stop(bea), run("bob"), time.sleep(40)
finish(
    not lines("bob", "calls"), "Bob has no open call", f"he has {queue('bob')}, and Ana sees {stages('ana')}"
)
