"""A flood map of many patches has one that a tool has reduced to two points.
Right: the warning is issued. (Control: the sliver is left out.)"""

from office import NORTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores(), start_shores(60)
patches = NORTH if CONTROL else NORTH + "</polygon><polygon>44.25,-67.85 44.25,-67.85"
done = cap("one", -1, "Alert", [], info("Flood. Go to high ground", patches))
texts = sirens("nia")
finish(
    bool(texts),
    "the north is warned",
    f"exit code {done.returncode} with {done.stderr!r}, and Nia reads {texts}",
)
