"""An update tells the north to leave now, and the south in an hour, so the south keeps the first warning. The office then cancels for the south, or
with HAND=1 the alerter cancels each alert that she lists as current. Right: Sam's warning ends. (CONTROL: the south's block is in effect at once.)"""

import os

from apps import app, lines
from listings import alerts
from office import at, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until
from shores import BOTH, NORTH, SOUTH, issue

two_shores()
start_shores(60)
issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
assert headlines("sam") == ["Flood warning"]
later = "" if CONTROL else f"<effective>{at(60)}</effective>"
blocks = placed_info("Leave now", *NORTH), placed_info("Leave by nine", *SOUTH, more=later)
assert cap("two", -25, "Update", [("one", -30)], *blocks).returncode == 0
assert until(lambda: headlines("nia") == ["Leave now"], 20)
before, listed = alerts("sam"), alerts("desk")
if os.environ.get("HAND"):
    current = [it["thread"] for it in lines("desk", "alert", "list") if it["state"] == "current"]
    done = [app("desk", "alert", "cancel", it, must=False) for it in current][-1]
else:
    done = cap("three", -20, "Cancel", [("one", -30), ("two", -25)], placed_info("Over in the south", *SOUTH))
finish(
    until(lambda: not headlines("sam"), 15),
    "the south's warning ends",
    f"Sam had {before} and has {alerts('sam')}; the alerter listed {listed}; her command exits with {done.returncode} and {done.stderr!r}",
)
