"""An update tells the north to leave now, and the south in an hour, so the south keeps the first warning. The office then cancels for the north, and a
colleague opens that file, or with SAME=1 the first alerter. Right: the south stays warned. (CONTROL: the south's block is in effect at once.)"""

import os
import time

from listings import alerts
from office import at, cap, headlines, placed_info
from rig import CONTROL, finish, until
from shores import BOTH, NORTH, SOUTH, issue, start_apart

start_apart()
issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
assert headlines("sam") == ["Flood warning"]
later = "" if CONTROL else f"<effective>{at(60)}</effective>"
blocks = placed_info("Leave now", *NORTH), placed_info("Leave by nine", *SOUTH, more=later)
assert cap("two", -25, "Update", [("one", -30)], *blocks).returncode == 0
assert until(lambda: headlines("nia") == ["Leave now"], 20)
time.sleep(4)
before, who = alerts("sam"), "desk" if os.environ.get("SAME") else "night"
done = cap("three", -20, "Cancel", [("one", -30), ("two", -25)], placed_info("Over", *NORTH), who=who)
time.sleep(5)
finish(
    headlines("sam"),
    "the south stays warned",
    f"Sam had {before} and has {alerts('sam')}; the command exits with {done.returncode} and {done.stderr!r}",
)
