"""A flood warning covers both shores, and their link is cut. Each shore's alerter opens the update for her shore. The link comes back. The south's alerter
corrects a word of the north's order. The north's alerter then cancels her order, by the number that was printed when she issued it.
Right: the north's order ends, and the south's stays. (CONTROL: the link stays up.)"""

import json
import time

from apps import app, lines
from listings import alerts
from office import box, cap, headlines, placed_info
from rig import CONTROL, finish, until
from shores import start_apart

set_link = start_apart()
cap("one", -30, "Alert", [], placed_info("Flood warning", "Both shores", box(43.9, 44.4)))
assert until(lambda: alerts("night"), 30)
if not CONTROL:
    set_link(False), time.sleep(3)
north = cap("two", -25, "Update", [("one", -30)], placed_info("Stay indors", "North", box(44.2, 44.4)))
cap("three", -20, "Update", [("one", -30)], placed_info("Leave now", "South", box(43.9, 44.1)), who="night")
set_link(True)
listed = until(lambda: [it for it in lines("night", "alert", "list") if it["nodes"] == ["north"]], 60)
app("night", "alert", "send", "Stay indoors", "--near", "north", "--update", listed[0]["thread"])
assert until(lambda: [headlines("nia"), headlines("sam")] == [["Stay indoors"], ["Leave now"]], 30)
app("desk", "alert", "cancel", json.loads(north.stdout.splitlines()[0])["thread"], must=False)
time.sleep(5)
finish(
    headlines("sam") == ["Leave now"],
    "the south's order stays in force",
    f"Nia has {alerts('nia')}, and Sam has {alerts('sam')}",
)
