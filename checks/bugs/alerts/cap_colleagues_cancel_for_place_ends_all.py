"""An evacuation order names two places and draws none. The night shift's alerter opens its cancellation for one of them.
Right: it is refused, as it leaves out one of the warning's names. The whole region is told that the order is cancelled. (CONTROL: the same alerter opens both.)"""

import time

from listings import alerts
from office import cap, headlines, placed_info, start_shores
from rig import CONTROL, finish, until
from shores import two_alerters

two_alerters()
start_shores(60)
cap("one", -30, "Alert", [], placed_info("Leave now", "North Shore; South Shore", ""))
assert until(lambda: headlines("nia") == ["Leave now"], 10)
time.sleep(3)
lifting = placed_info("The south may return", "South Shore", "")
done = cap("two", -20, "Cancel", [("one", -30)], lifting, who="desk" if CONTROL else "night")
time.sleep(3)
finish(
    headlines("nia") == ["Leave now"],
    "the north stays warned",
    f"Nia has {alerts('nia')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
