"""A warning covers both shores and the next county, which has no gateway. The office cancels it for that county only, by a polygon.
Both shores must stay warned. In the control, the cancelled polygon also holds the south shore, and only the north must stay warned."""

import time

from apps import page
from office import box, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=30)
page("nia", 1), page("sam", 2)
assert cap("tide-1", -30, "Alert", [], placed_info("Leave now", "The coast", box(43.0, 44.4))).returncode == 0
assert until(lambda: headlines("nia") and headlines("sam"), 30)
done = cap(
    "tide-2",
    -1,
    "Cancel",
    [("tide-1", -30)],
    placed_info("Cancelled", "Next county", box(43.0, 44.1 if CONTROL else 43.5)),
)
time.sleep(4)
north, south = headlines("nia"), headlines("sam")
finish(
    north and (CONTROL or south),
    "the warning stays outside the cancelled polygon",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {north}, south has {south}",
)
