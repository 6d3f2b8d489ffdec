"""An order for two zones is cancelled for the same two zone codes. The Cancel words its area otherwise: with "and" for the semicolon.
Right: the order ends. (CONTROL: the same words.)"""

import time

from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

ZONES = "".join(
    f"<geocode><valueName>UGC</valueName><value>{it}</value></geocode>" for it in ["MEZ029", "MEZ030"]
)
two_shores()
start_shores(60)
cap("one", -30, "Alert", [], placed_info("Leave now", "North Shore; South Shore", ZONES))
assert until(lambda: headlines("nia") == ["Leave now"], 10)
place = "North Shore; South Shore" if CONTROL else "North Shore and South Shore"
done = cap("two", -20, "Cancel", [("one", -30)], placed_info("All clear", place, ZONES))
time.sleep(3)
finish(
    not headlines("nia"),
    "the order ends",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
