"""An office warns both shores, sends an Update for each, and then a Cancel with no area that refers to the warning and the north's update. One alerter opens the warning and the Cancel.
Her colleague then opens the south's update, which nothing has cancelled. There is no fault. Right: it is issued, as it is on her own laptop. (CONTROL: she opens it herself.)"""

from apps import lines, resident, take_plan
from office import box, cap, headlines, placed_info, start_shores, two_shores
from regions import sign
from rig import CONTROL, finish, harbor, until

two_shores()
harbor("region", "alerter", "cove.toml", "Night shift", resident("night", "north"))
sign(), take_plan("desk", "night"), start_shores(60)
assert (
    cap("both", -30, "Alert", [], placed_info("Flood warning", "Both shores", box(43.9, 44.4))).returncode
    == 0
)
assert lines("night", "alert", "list")
assert cap("over", -5, "Cancel", [("both", -30), ("north", -20)]).returncode == 0
order = placed_info("Leave the south now", "South", box(43.9, 44.1))
done = cap("south", -15, "Update", [("both", -30)], order, who="desk" if CONTROL else "night")
finish(
    until(lambda: headlines("sam"), 5),
    "the south's order is in force",
    f"exit code {done.returncode} with {done.stderr!r}",
)
