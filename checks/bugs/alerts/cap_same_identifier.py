"""An agency keeps one identifier for an incident, and tells its messages apart by `sent`, as their references do.
In the control, each message has a new identifier."""

from apps import page
from office import SOUTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
assert cap("case-7", -30, "Alert", [], info("Stay indoors", SOUTH)).returncode == 0
done = cap(
    "case-8" if CONTROL else "case-7", -1, "Update", [("case-7", -30)], info("Leave the area now", SOUTH)
)
south = sirens("sam")
finish(
    done.returncode != 0 or len(south) == 1 and "Leave" in south[0],
    "the update is shown, or the command fails",
    f"exit {done.returncode}, {done.stderr.strip()!r}; residents read {south}",
)
