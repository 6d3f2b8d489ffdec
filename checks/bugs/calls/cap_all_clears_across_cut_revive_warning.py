"""A flood warning covers both shores. Their link is cut. The office sends a Cancel for each shore, and each shore's alerter opens her own. The link comes back.
Right: the warning stays ended on both. (CONTROL: the link stays up.)"""

import time

from apps import lines, resident, take_plan
from calls_rig import alerts, cables, keep_apart, start
from desks import attach
from office import box, cap, headlines, placed_info, two_shores
from regions import sign
from rig import CONTROL, finish, harbor, until

two_shores()
harbor("region", "alerter", "cove.toml", "South desk", resident("night", "south"))
sign(), take_plan("desk", "night")
set_link = cables("north", "south")
resident("nia", "north"), resident("sam", "south")
keep_apart(north=["desk", "nia"], south=["night", "sam"])
start("north", "south")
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
