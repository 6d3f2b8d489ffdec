"""An office sends a warning, an update with a smaller outline, and a Cancel of both with the first outline. One alerter opens the warning and the Cancel while her colleague's app is closed. The colleague begins her shift,
and opens the update that was skipped. There is no fault. Right: it is refused. (CONTROL: her app had also run while the warning was in force.)"""

from apps import lines, resident, take_plan
from office import NORTH, cap, headlines, info, start_shores, two_shores
from regions import sign
from rig import CONTROL, finish, harbor

two_shores()
harbor("region", "alerter", "cove.toml", "Night shift", resident("night", "north"))
sign(), take_plan("desk", "night")
start_shores(60)
assert cap("one", -30, "Alert", [], info("Flood warning", NORTH)).returncode == 0
assert headlines("nia") == ["Flood warning"] and (not CONTROL or lines("night", "alert", "list"))
assert cap("three", -10, "Cancel", [("one", -30), ("two", -20)], info("All clear", NORTH)).returncode == 0
assert not headlines("nia")
lines("night", "alert", "list")
done = cap(
    "two",
    -20,
    "Update",
    [("one", -30)],
    info("Leave the north shore now", NORTH.replace("44.4", "44.35")),
    who="night",
)
finish(
    not headlines("nia"),
    "the cancelled warning stays cancelled",
    f"exit code {done.returncode} with {done.stderr!r}, and Nia is warned of {headlines('nia')}",
)
