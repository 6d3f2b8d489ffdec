"""Nia lives in the north and has gone to the south. During a cut, each shore's alerter opens the flood warning's update for her shore. The link comes back, and
Nia reads both orders. The south's alerter then opens the all-clear for the south. Right: Nia is told that the south's order is cancelled.
(CONTROL: the link stays up.)"""

import time

from apart import cables, keep_apart
from apps import lines, resident
from commands import answer_to
from desks import attach
from listings import alerts
from nodes import start_first
from office import box, cap, headlines, placed_info
from rig import CONTROL, finish, until
from shores import two_alerters

two_alerters()
resident("nia", "north")
set_link = cables("north", "south")
keep_apart(north=["desk"], south=["night", "nia"])
start_first("north", "south"), attach("nia", 0)
NORTH, SOUTH = ("North", box(44.2, 44.4)), ("South", box(43.9, 44.1))
cap("one", -30, "Alert", [], placed_info("Flood warning", "Both shores", box(43.9, 44.4)))
assert until(lambda: alerts("night") and alerts("nia"), 30)
if not CONTROL:
    set_link(False), time.sleep(3)
cap("two", -25, "Update", [("one", -30)], placed_info("Keep away", *NORTH))
cap("three", -20, "Update", [("one", -30)], placed_info("Stay upstairs", *SOUTH), who="night")
set_link(True)
assert until(lambda: sorted(headlines("nia")) == ["Keep away", "Stay upstairs"], 60)
for it in lines("nia", "alert", "list"):
    answer_to("nia", "mark_alert_read", id=it["id"])
done = cap("four", -10, "Cancel", [("three", -20)], placed_info("All clear", *SOUTH), who="night")
assert done.returncode == 0, done.stderr
finish(
    until(lambda: any(it[1:] == ("cancelled", "here", "news") for it in alerts("nia")), 10),
    "Nia is told of the cancellation",
    alerts("nia"),
)
