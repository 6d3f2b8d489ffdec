"""An update tells the north to leave now, and the south in an hour, so the south keeps the first warning. A second update changes the north's words,
and still has the south's block for later. Right: the south stays warned. It is told of a cancellation. (CONTROL: there is no second update.)"""

import time

from apps import lines
from commands import answer_to
from desks import attach
from listings import alerts
from office import at, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish
from shores import BOTH, NORTH, SOUTH, issue

two_shores()
start_shores(60)
attach("sam", 0)
issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
answer_to("sam", "mark_alert_read", id=lines("sam", "alert", "list")[0]["id"])
south = placed_info("Leave by nine", *SOUTH, more=f"<effective>{at(60)}</effective>")
assert cap("two", -25, "Update", [("one", -30)], placed_info("Leave soon", *NORTH), south).returncode == 0
time.sleep(4)
before = alerts("sam")
if not CONTROL:
    done = cap("three", -20, "Update", [("one", -30), ("two", -25)], placed_info("Leave now", *NORTH), south)
    assert done.returncode == 0, done.stderr
time.sleep(4)
finish(
    headlines("sam") == ["Flood warning"],
    "the south stays warned",
    f"Sam had {before}, and has {alerts('sam')}",
)
