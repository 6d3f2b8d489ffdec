"""A warning covers both shores. The office cancels its southern part, up to a line 1.5 km south of the north gateway, which lies inside the rest.
The north must stay warned. In the control, the line is 5.5 km south of that gateway."""

import time

from apps import page
from office import box, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=30)
page("nia", 1), page("sam", 2)
assert cap("tide-1", -30, "Alert", [], placed_info("Leave now", "The coast", box(43.9, 44.4))).returncode == 0
assert until(lambda: headlines("nia") and headlines("sam"), 30)
done = cap(
    "tide-2",
    -1,
    "Cancel",
    [("tide-1", -30)],
    placed_info("Cancelled", "South shore", box(43.9, 44.25 if CONTROL else 44.2865)),
)
assert until(lambda: not headlines("sam"), 30)
time.sleep(2)
north = headlines("nia")
finish(
    north,
    "the north, which is outside the cancelled polygon, stays warned",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {north}",
)
