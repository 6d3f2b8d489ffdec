"""A warning names its area by a geocode, so the whole region is warned. The office cancels it for the south shore, by a polygon, and the north stays warned.
The same Cancel file is then opened again, as by a script that polls a feed. In the control, it is opened only once."""

import time

from apps import page
from office import box, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=30)
page("nia", 1), page("sam", 2)
county = "<geocode><valueName>SAME</valueName><value>023009</value></geocode>"
assert cap("tide-1", -30, "Alert", [], placed_info("Leave now", "The county", county)).returncode == 0
assert until(lambda: headlines("nia") and headlines("sam"), 30)
for _ in range(1 if CONTROL else 2):
    assert headlines("nia")
    done = cap(
        "tide-2", -1, "Cancel", [("tide-1", -30)], placed_info("Cancelled", "South shore", box(43.9, 44.1))
    )
    assert until(lambda: not headlines("sam"), 30)
    time.sleep(3)
north = headlines("nia")
finish(
    north,
    "the north stays warned",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {north}",
)
