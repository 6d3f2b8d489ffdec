"""A flood warning covers both shores, and their link is cut. The north's alerter opens the update for the north. The south's opens the update for the south,
and then a second one for the south. The link comes back, with both apps running. Right: each shore keeps its own order. The north is told that its order
is cancelled. (CONTROL: the link stays up.)"""

import time

from desks import attach
from listings import alerts
from office import cap, headlines, placed_info
from rig import CONTROL, finish, until
from shores import BOTH, NORTH, SENT, SOUTH, issue, start_apart

set_link = start_apart()
attach("desk", 0)
attach("night", 1), attach("nia", 2)
issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
assert until(lambda: alerts("night"), 30)
if not CONTROL:
    set_link(False), time.sleep(3)
issue("desk", "two", "Update", ["one"], ("Leave the north now", NORTH))
issue("night", "three", "Update", ["one"], ("Stay indoors", SOUTH))
issue("night", "four", "Update", ["one", "three"], ("Go upstairs", SOUTH))
assert until(lambda: [headlines("nia"), headlines("sam")] == [["Leave the north now"], ["Go upstairs"]], 20)
set_link(True)
until(lambda: time.sleep(1) or not headlines("nia"), 30), time.sleep(20)
seen = alerts("nia")
again = cap("two", SENT["two"], "Update", [("one", SENT["one"])], placed_info("Leave the north now", *NORTH))
time.sleep(4)
finish(
    headlines("nia") == ["Leave the north now"] and "cancelled" not in str(seen),
    "the north's order stays in force",
    f"Nia has {seen}; opening its file again exits with {again.returncode} and {again.stderr!r}, and leaves her {headlines('nia')}",
)
