"""A warning covers the south. Its all-clear is an Update whose only area is a point at the far-off earthquake.
In the control, that Update has the south's polygon."""

from apps import page
from office import SOUTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
assert cap("wave-1", -30, "Alert", [], info("Tsunami advisory: leave the beach", SOUTH)).returncode == 0
assert sirens("sam")
over = info("The tsunami advisory is over", SOUTH, 60, "<urgency>Past</urgency>")
done = cap(
    "wave-2",
    -1,
    "Update",
    [("wave-1", -30)],
    over if CONTROL else over.replace(f"<polygon>{SOUTH}</polygon>", "<circle>19.5,-66.0 0.0</circle>"),
)
left = [text for text in sirens("sam") if "leave the beach" in text]
finish(
    not left,
    "the advisory is no longer current",
    f"exit {done.returncode}, {done.stderr.strip()!r}; still current: {left}",
)
