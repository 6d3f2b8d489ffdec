"""One warning covers two shores. The office keeps it for the north with an Update, and lifts it for the south with a Cancel
that has the south's polygon. Both refer to the first warning. In the control, the Cancel is left out."""

from apps import page
from office import NORTH, SOUTH, cap, info, sirens, start_shores, two_shores
from rig import CONTROL, finish

two_shores()
start_shores(within_s=10)
page("desk", 0), page("nia", 1), page("sam", 2)
assert (
    cap("gale-1", -30, "Alert", [], info("Tornado warning", NORTH), info("Tornado warning", SOUTH)).returncode
    == 0
)
assert (
    cap("gale-2", -1, "Update", [("gale-1", -30)], info("Tornado warning continues", NORTH)).returncode == 0
)
assert sirens("nia")
done = (
    None
    if CONTROL
    else cap("gale-3", -1, "Cancel", [("gale-1", -30)], info("Lifted for the south shore", SOUTH, 15))
)
north, south = sirens("nia"), sirens("sam")
finish(
    north and not south,
    "the north keeps its warning, and the south has none",
    f"the Cancel gives {done and (done.returncode, done.stderr)}; north has {north}, south has {south}",
)
