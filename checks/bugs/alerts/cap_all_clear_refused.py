"""A tsunami centre ends its warning with an Update whose `expires` is its own time of sending.
In the control, that Update expires an hour later."""

from apps import page
from office import SOUTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
assert cap("wave-1", -30, "Alert", [], info("Tsunami warning: go to high ground", SOUTH)).returncode == 0
assert sirens("sam")
done = cap(
    "wave-2",
    -1,
    "Update",
    [("wave-1", -30)],
    info("The tsunami warning is over", SOUTH, 60 if CONTROL else -1, "<urgency>Past</urgency>"),
)
left = [text for text in sirens("sam") if "high ground" in text]
finish(
    not left,
    "the warning is no longer current",
    f"exit {done.returncode}, {done.stderr.strip()!r}; still current: {left}",
)
