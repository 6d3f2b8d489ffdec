"""Dev ends his shift with Ctrl-C while a call is untaken. His colleague Maria's laptop answers three seconds late, when his app has exited. She takes the call and closes it, and then ends her shift too.
The next desk gets the closed call as new, and it stays so. Right: a closed call is new nowhere. (Control: her laptop answers at once.)"""

import signal
import time

from apps import app, lines, page
from desks import queue_with_holders, stages, start_desks
from rig import CONTROL, finish, stop, until

nodes = start_desks(("maria", "hall"), ("dev", "hall"), ("tom", "hill"))
maria, dev, _, _ = page("maria", 0), page("dev", 1), page("tom", 2), page("ana", 3)
time.sleep(4)
app("ana", "call", "The water is in the house")
assert until(lambda: queue_with_holders("maria") and queue_with_holders("dev"), 30)
time.sleep(2)
if CONTROL:
    stop(dev)
else:
    (
        maria.send_signal(signal.SIGSTOP),
        dev.terminate(),
        time.sleep(3),
        dev.wait(),
        maria.send_signal(signal.SIGCONT),
    )
call = lines("maria", "calls")[0]["id"]
app("maria", "mark", "taken", call), time.sleep(2), app("maria", "mark", "closed", call)
assert until(lambda: stages("ana") == [("closed", ["maria"])], 30)
time.sleep(5)
stop(maria)
time.sleep(30)
finish(
    not lines("tom", "calls"),
    "the closed call is new nowhere",
    f"Tom's desk has {queue_with_holders('tom')}, and the caller sees {stages('ana')}",
)
