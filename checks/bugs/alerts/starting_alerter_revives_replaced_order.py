"""No link is cut. The day alerter opens a flood warning for both shores and its update "Leave now", and closes her app. The night alerter opens the next
update, "Stay indoors", which also refers to the warning, and then the office's all-clear for the north, and closes hers. The day alerter starts her app,
and does nothing else. Right: the north stays clear. Her app signs the replaced "Leave now" anew there. (CONTROL: her app stays closed.)"""

import time

from apart import keep_apart
from apps import resident
from desks import attach
from listings import alerts
from nodes import start_first
from office import headlines
from rig import CONTROL, finish, stop, until
from shores import BOTH, NORTH, issue, two_alerters

two_alerters()
resident("nia", "north"), resident("sam", "south")
keep_apart(north=["desk", "nia"], south=["night", "sam"])
start_first("north", "south")
day = attach("desk", 0)
night, _ = attach("night", 1), attach("nia", 2)
issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
issue("desk", "two", "Update", ["one"], ("Leave now", BOTH))
stop(day)
issue("night", "three", "Update", ["one"], ("Stay indoors", BOTH))
assert until(lambda: headlines("nia") == ["Stay indoors"], 30)
issue("night", "four", "Cancel", ["one", "three"], ("All clear", NORTH))
assert until(lambda: not headlines("nia"), 30)
stop(night)
if not CONTROL:
    attach("desk", 3)
until(lambda: time.sleep(1) or headlines("nia"), 20), time.sleep(10)
finish(not headlines("nia"), "no order is in force in the north", f"Nia has {alerts('nia')}")
