"""A flood warning covers both shores. Their link is cut. The office sends a Cancel for each shore, and each shore's alerter opens her own. The link comes back.
Right: the warning stays ended on both. (CONTROL: the link stays up.)"""

import time

from apps import lines
from desks import attach
from listings import alerts
from office import box, cap, headlines, placed_info
from rig import CONTROL, finish, until
from shores import start_apart

set_link = start_apart()
attach("desk", 0), attach("night", 1), attach("nia", 2)
WARNING = placed_info("Flood warning", "Both shores", box(43.9, 44.4))
assert cap("one", -30, "Alert", [], WARNING).returncode == 0
assert until(lambda: lines("night", "alert", "list"), 60)
if not CONTROL:
    set_link(False), time.sleep(3)
assert (
    cap("two", -20, "Cancel", [("one", -30)], placed_info("Over", "North", box(44.2, 44.4))).returncode == 0
)
time.sleep(4)
assert (
    cap(
        "three", -10, "Cancel", [("one", -30)], placed_info("Over", "South", box(43.9, 44.1)), who="night"
    ).returncode
    == 0
)
if not CONTROL:
    set_link(True)
time.sleep(3)
until(lambda: headlines("nia"), 30), time.sleep(10)
finish(
    not headlines("nia") + headlines("sam"),
    "the warning stays ended on both shores",
    f"Nia has {alerts('nia')}, and Sam {alerts('sam')}",
)
