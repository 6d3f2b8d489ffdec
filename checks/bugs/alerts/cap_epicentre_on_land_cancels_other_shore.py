"""A tsunami warning draws only its epicentre, at sea, and goes out with --everywhere. Its update moves that point to within 2 km of the north's
gateway. Right: the south stays warned. It is told of a cancellation, with exit 0. (CONTROL: the point stays at sea.)"""

import time

from apps import app
from listings import alerts
from office import cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(60)
cap("one", -30, "Alert", [], placed_info("Tsunami warning", "Coast", "<circle>44.3,-67.8 0</circle>"))
app("desk", "alert", "cap", "alert.xml", "--everywhere")
assert until(lambda: headlines("sam"), 20)
point = f"<circle>44.3,{-67.7 if CONTROL else -67.99} 0</circle>"
done = cap("two", -25, "Update", [("one", -30)], placed_info("Leave now", "Coast", point))
time.sleep(4)
finish(
    headlines("sam"),
    "the south stays warned",
    f"Sam has {alerts('sam')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
