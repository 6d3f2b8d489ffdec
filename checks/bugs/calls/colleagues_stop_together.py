"""Two colleagues have seen a call that nobody has taken, and its caller's app is closed. They end their shift with Ctrl-C half a second apart. Each hands the call to the other, and both exit.
Right: the staffed desk gets it. (Control: they stop five seconds apart.)"""

import time

from apps import app, page
from desks import queue_with_holders, start_desks
from rig import CONTROL, finish, stop, until

nodes = start_desks(("maria", "hall"), ("dev", "hall"), ("tom", "hill"))
maria, dev, _ = page("maria", 0), page("dev", 1), page("tom", 2)
time.sleep(4)
app("ana", "call", "The water is in the house")
assert until(lambda: queue_with_holders("maria") and queue_with_holders("dev"), 30)
time.sleep(3)
maria.terminate()
time.sleep(5 if CONTROL else 0.5)
stop(dev), maria.wait()
until(lambda: queue_with_holders("tom"), 100)
finish(
    queue_with_holders("tom"),
    "the staffed desk has the call",
    f"100 s later it has {queue_with_holders('tom')}",
)
