"""Hall has a store of 0.15 MiB, and two dispatchers. Twenty residents call, and Maria takes each call while Olga's app runs. Olga closes her laptop, Maria closes
the first call, and Olga comes back. Right: Olga sees that it is closed. (CONTROL: 64 MiB.)"""

import os
import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, stop, until

region(gateway("hall", 0, storage_mib=64 if CONTROL else 0.15))
appoint_desks({"maria": "hall", "olga": "hall"})
start_node("hall", 0, 60), attach("maria", 0)
olga = attach("olga", 1)
for number in range(int(os.environ.get("CALLS", 20))):
    resident(f"caller{number}", "hall")
    app(f"caller{number}", "call", f"Call {number}")
calls = lines("maria", "calls")
app("maria", "mark", "taken", *[it["id"] for it in calls])
assert until(lambda: ("Call 0", "taken") in queue("olga"), 30)
stop(olga)
app("maria", "mark", "closed", calls[0]["id"]), time.sleep(15)
attach("olga", 2)
finish(until(lambda: ("Call 0", "closed") in queue("olga"), 90), "Olga sees the close", queue("olga")[:2])
