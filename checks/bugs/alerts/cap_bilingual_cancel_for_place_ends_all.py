"""An evacuation order names two places in English and Spanish, and draws none. The office cancels it for one, in both languages.
Right: it is refused, as it leaves out one of the warning's names. The whole region is told that the order is cancelled. (CONTROL: the files have only English.)"""

import time

from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until


def blocks(english, spanish):
    return [placed_info(*english, "")] + [placed_info(*spanish, "").replace("en-US", "es-US")] * (not CONTROL)


two_shores()
start_shores(60)
cap(
    "one",
    -30,
    "Alert",
    [],
    *blocks(("Leave now", "North Shore; South Shore"), ("Salga ya", "Costa norte; Costa sur")),
)
assert until(lambda: headlines("nia") == ["Leave now"], 10)
lifting = blocks(("The south may return", "South Shore"), ("El sur puede volver", "Costa sur"))
done = cap("two", -20, "Cancel", [("one", -30)], *lifting)
time.sleep(3)
finish(
    headlines("nia") == ["Leave now"],
    "the north stays warned",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
