"""An Update has two blocks: "has ended" for the south, which expires as it is sent, and "Leave now" for the north, with no expiry.
The north must be warned, for 24 hours. In the control, the south block expires in an hour."""

from apps import page
from office import box, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=30)
page("nia", 1), page("sam", 2)
assert (
    cap("tide-1", -30, "Alert", [], placed_info("Flood watch", "The coast", box(43.9, 44.4))).returncode == 0
)
assert until(lambda: headlines("nia") and headlines("sam"), 30)
done = cap(
    "tide-2",
    -1,
    "Update",
    [("tide-1", -30)],
    placed_info("Leave now", "North shore", box(44.2, 44.4), None),
    placed_info("The watch has ended", "South shore", box(43.9, 44.1), 60 if CONTROL else -1),
)
until(lambda: headlines("nia") == ["Leave now"], 10)
north = headlines("nia")
finish(
    north == ["Leave now"],
    "the north reads Leave now",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {north}",
)
