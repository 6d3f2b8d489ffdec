"""An office draws a hole in its outline as the geocode EXCLUDE_POLYGON. The town in the hole, 8 km from its edge, is not in danger.
Right: it gets no alarm. (Control: the outline covers only the north.)"""

from office import SOUTH, box, cap, placed_info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores(), start_shores(60)
hole = f"<geocode><valueName>EXCLUDE_POLYGON</valueName><value>{SOUTH}</value></geocode>"
area = (
    box(44.2, 44.4)
    if CONTROL
    else "<polygon>43.7,-68.4 44.5,-68.4 44.5,-67.6 43.7,-67.6 43.7,-68.4</polygon>" + hole
)
done = cap("one", -1, "Alert", [], placed_info("Black ice. Do not drive", "The hills", area))
north, south = sirens("nia"), sirens("sam")
finish(
    bool(north) and not south,
    "only the north is warned",
    f"exit code {done.returncode} with {done.stderr!r}, and the town in the hole reads {south}",
)
