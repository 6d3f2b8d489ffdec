"""A warning names its one place in English and in Spanish. The office's Cancel has only an English block, with that name and no outline. Right: the
warning ends. The file is refused as naming other zones. (CONTROL: both blocks of the warning have the English name.)"""

from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until
from shores import NORTH

two_shores()
start_shores(60)
spanish = placed_info("Inundación", "North" if CONTROL else "Norte", NORTH[1]).replace("en-US", "es-US")
assert cap("one", -30, "Alert", [], placed_info("Flood warning", *NORTH), spanish).returncode == 0
assert until(lambda: headlines("nia"), 20)
done = cap("two", -25, "Cancel", [("one", -30)], placed_info("Over", "North", ""))
finish(
    until(lambda: not headlines("nia"), 10),
    "the warning ends",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
