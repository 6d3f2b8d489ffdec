"""One warning covers two shores. The office then sends one Update for each shore, and both refer to that warning.
In the control, the two shores have separate warnings from the start."""

from apps import page
from office import NORTH, SOUTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
if CONTROL:
    assert cap("tide-1", -30, "Alert", [], info("Flood watch", NORTH)).returncode == 0
    assert cap("tide-1b", -30, "Alert", [], info("Flood watch", SOUTH)).returncode == 0
else:
    assert (
        cap("tide-1", -30, "Alert", [], info("Flood watch", NORTH), info("Flood watch", SOUTH)).returncode
        == 0
    )
assert sirens("nia") and sirens("sam")
first = cap("tide-2", -1, "Update", [("tide-1", -30)], info("Leave the north shore now", NORTH))
assert any("Leave" in text for text in sirens("nia"))
second = cap(
    "tide-3",
    -1,
    "Update",
    [("tide-1b" if CONTROL else "tide-1", -30)],
    info("Minor flooding on the south shore", SOUTH),
)
north, south = sirens("nia"), sirens("sam")
finish(
    any("Leave" in text for text in north) and any("Minor" in text for text in south),
    "each shore has its own update",
    f"exits {first.returncode} and {second.returncode}, warnings {second.stderr.strip()!r}; north has {north}, south has {south}",
)
