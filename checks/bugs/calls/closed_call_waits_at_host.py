"""Bob has worked from Hill, and is off. Ana calls in Bay while Bea is off too. A minute later Bea starts in Bay, closes the call and ends her shift. Bob then starts in Hill.
Right: he has no open call. (CONTROL: he has not been in Hill before.)"""

import time

from apps import app, lines
from commands import status
from counties import Wifi, run, start
from desks import queue, stages
from evacuation import BAY, HILL, WORDS, found_counties
from rig import CONTROL, finish, stop, until

found_counties("bea", "bob"), start("quay", BAY, "bay")
Wifi("ana", BAY), Wifi("bea", BAY), run("ana")
wifi, bob = Wifi("bob", BAY if CONTROL else HILL), run("bob")
assert until(lambda: status("bob")["gateway"], 60)
time.sleep(8), stop(bob)
app("ana", "call", WORDS, "--until", "saved"), time.sleep(30)
bea = run("bea")
[call] = until(lambda: time.sleep(1) or lines("bea", "calls"), 30)
app("bea", "mark", "closed", call["id"])
assert until(lambda: time.sleep(1) or stages("ana")[0][0] == "closed", 30)
time.sleep(3), stop(bea), wifi.join(HILL), run("bob"), time.sleep(40)
finish(
    not lines("bob", "calls"), "Bob has no open call", f"he has {queue('bob')}, and Ana sees {stages('ana')}"
)
