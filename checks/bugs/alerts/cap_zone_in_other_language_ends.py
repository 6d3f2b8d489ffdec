"""An order has one block in Spanish for the south, and one in English for both shores. Both have the county's code. The office cancels it for the south, in both languages.
Right: the north stays warned. (CONTROL: the English blocks stand first.)"""

import time

from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

COUNTY = "<geocode><valueName>SAME</valueName><value>023009</value></geocode>"


def blocks(spanish, english, place):
    both = [
        placed_info(spanish, "South Shore", COUNTY).replace("en-US", "es-US"),
        placed_info(english, place, COUNTY),
    ]
    return both[::-1] if CONTROL else both


two_shores()
start_shores(60)
cap("one", -30, "Alert", [], *blocks("Salga ya", "Leave now", "North Shore; South Shore"))
assert until(lambda: headlines("nia"), 10)
done = cap(
    "two", -20, "Cancel", [("one", -30)], *blocks("Puede volver", "The south may return", "South Shore")
)
time.sleep(3)
finish(
    headlines("nia"),
    "the north stays warned",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
