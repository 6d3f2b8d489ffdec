"""One file has two <info> blocks in one language: the warning goes on in the north, and has ended in the south.
In the control, the south's block is left out."""

from apps import page
from office import NORTH, SOUTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
active = info(
    "Tornado warning in effect",
    NORTH,
    more="<responseType>Shelter</responseType><urgency>Immediate</urgency>",
)
ended = info(
    "Tornado warning has ended", SOUTH, 60, "<responseType>AllClear</responseType><urgency>Past</urgency>"
)
active, ended = active.replace("Shore", "Zone 12"), ended.replace("Shore", "Zone 14")
done = cap("storm-2", -1, "Update", [("storm-1", -30)], active, "" if CONTROL else ended)
north, south = sirens("nia"), sirens("sam")
finish(
    north
    and not any("has ended" in text for text in north)
    and not any("in effect" in text for text in south),
    "the north is not told that it has ended, nor the south that it is in effect",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {north}, south has {south}",
)
