"""A county's evacuation order names two places, with the county's one SAME code, which IPAWS requires of every file. The county cancels it for one place.
Right: it is refused, as it leaves out one of the warning's names. The whole region is told that the order is cancelled. (CONTROL: the files have no code.)"""

import time

from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

COUNTY = "" if CONTROL else "<geocode><valueName>SAME</valueName><value>023009</value></geocode>"
two_shores()
start_shores(60)
cap("one", -30, "Alert", [], placed_info("Leave now", "North Shore; South Shore", COUNTY))
assert until(lambda: headlines("nia") == ["Leave now"], 10)
done = cap("two", -20, "Cancel", [("one", -30)], placed_info("The south may return", "South Shore", COUNTY))
time.sleep(3)
finish(
    headlines("nia") == ["Leave now"],
    "the north stays warned",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
