"""A warning for both shores lasts three hours. Its update has a short block for the north, and one for the south that takes effect in an hour.
Right, by alerts.md: the south keeps the warning until then. It is called cancelled once the north's block expires. (CONTROL: that lasts three hours.)"""

import time

from listings import alerts
from office import START, at, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish
from shores import BOTH, NORTH, SOUTH, issue

two_shores()
start_shores(60)
issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
assert headlines("sam") == ["Flood warning"]
north = placed_info("Leave now", *NORTH, expires=180 if CONTROL else (time.time() - START) / 60 + 0.4)
south = placed_info("Leave by nine", *SOUTH, more=f"<effective>{at(60)}</effective>")
assert cap("two", -25, "Update", [("one", -30)], north, south).returncode == 0
time.sleep(4)
before = alerts("sam")
time.sleep(30)
finish(
    headlines("sam") == ["Flood warning"],
    "the south stays warned",
    f"Sam had {before}, and has {alerts('sam')}",
)
