"""The link between two shores is cut, and each shore's alerter opens the same CAP warning. The north's later cancels it with `alert cancel`. The link comes back.
Right: the two threads are one alert, which stays cancelled. (CONTROL: she cancels after the link is back.)"""

import time

from apps import app, lines
from desks import attach
from listings import alerts
from office import box, cap, headlines, placed_info
from rig import CONTROL, finish, until
from shores import start_apart

set_link = start_apart()
attach("desk", 0), attach("night", 1), attach("nia", 2)
WARNING = placed_info("Flood warning", "Both shores", box(43.9, 44.4))
set_link(False), time.sleep(3)
for who in "desk", "night":
    assert cap("one", -30, "Alert", [], WARNING, who=who).returncode == 0
thread = lines("desk", "alert", "list")[0]["thread"]
time.sleep(3)
if CONTROL:
    set_link(True)
    assert until(lambda: len(lines("desk", "alert", "list")) == 2, 60)
app("desk", "alert", "cancel", thread)
assert until(lambda: not headlines("nia"), 10)
if not CONTROL:
    set_link(True)
assert until(lambda: len(lines("desk", "alert", "list")) == 2, 60)
time.sleep(15)
finish(
    not headlines("nia") + headlines("sam"),
    "the warning stays cancelled",
    f"Nia has {alerts('nia')}, and Sam {alerts('sam')}",
)
