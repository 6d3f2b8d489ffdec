"""An order for two shores has its one county's two usual codes, SAME and UGC. A Cancel with those codes names only the north shore.
Right: the south stays warned. The order ends everywhere, and the command says nothing. (CONTROL: the files have only the SAME code.)"""

import time

from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

CODES = [("SAME", "023009"), ("UGC", "MEC009")][: 1 if CONTROL else 2]
COUNTY = "".join(f"<geocode><valueName>{a}</valueName><value>{b}</value></geocode>" for a, b in CODES)
two_shores()
start_shores(60)
cap("one", -30, "Alert", [], placed_info("Leave now", "North Shore, South Shore", COUNTY))
assert until(lambda: headlines("sam") == ["Leave now"], 10)
done = cap("two", -20, "Cancel", [("one", -30)], placed_info("All clear", "North Shore", COUNTY))
time.sleep(3)
finish(
    headlines("sam"),
    "the south stays warned",
    f"Sam has {alerts('sam')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
