"""A weather zone's outline follows a rocky coast, and has 30,000 points. In the control, it has 3,000."""

from apps import page
from office import cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
import math

count = 3000 if CONTROL else 30000
ring = [
    f"{44.0 + 0.1 * math.sin(2 * math.pi * n / count):.6f},{-68.0 + 0.1 * math.cos(2 * math.pi * n / count):.6f}"
    for n in range(count)
]
done = cap("wind-1", -1, "Alert", [], info("High wind warning", " ".join(ring + ring[:1])))
north, south = sirens("nia"), sirens("sam")
finish(
    south and not north,
    "the south is warned",
    f"exit {done.returncode}, {done.stderr.strip()!r}; north has {north}, south has {south}",
)
