"""A flood warning covers both shores. Their link is cut. The office sends an update for each shore, and each shore's alerter opens her own. The link comes back.
Right: each shore keeps its own order, as it does with no cut. (CONTROL: the link stays up.)"""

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


def open_north():
    return cap(
        "two", -20, "Update", [("one", -30)], placed_info("Leave the north now", "North", box(44.2, 44.4))
    )


if not CONTROL:
    set_link(False), time.sleep(3)
assert open_north().returncode == 0
time.sleep(4)
south = placed_info("Stay indoors", "South", box(43.9, 44.1))
assert cap("three", -10, "Update", [("one", -30)], south, who="night").returncode == 0
assert until(lambda: [headlines("nia"), headlines("sam")] == [["Leave the north now"], ["Stay indoors"]], 10)
if not CONTROL:
    set_link(True)
until(lambda: not headlines("nia"), 30), time.sleep(10)
seen, again = alerts("nia"), open_north()
finish(
    headlines("nia") == ["Leave the north now"] and "cancelled" not in str(seen),
    "the north's order stays in force",
    f"Nia has {seen}; opening its file again exits with {again.returncode} and {again.stderr!r}, and leaves her {headlines('nia')}",
)
