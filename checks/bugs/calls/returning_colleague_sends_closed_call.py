"""Dev stops his app just after a call comes. Maria takes it, closes it and leaves. When Dev next runs `calls`, his app passes the call on before it reads her marks, and the next desk has it as new.
Right: a closed call is new nowhere. (Control: Dev stops after she has closed it. With STAY=1 his app stays running.)"""

import json
import os
import time

from apps import app, lines, page
from desks import queue_with_holders, stages, start_desks
from rig import CONTROL, finish, spawn, stop, until

nodes = start_desks(("maria", "hall"), ("dev", "hall"), ("tom", "hill"))
maria, dev, _, _ = page("maria", 0), page("dev", 1), page("tom", 2), page("ana", 3)
time.sleep(4)
app("ana", "call", "The water is in the house")
assert until(lambda: queue_with_holders("maria") and queue_with_holders("dev"), 30)
if not CONTROL:
    stop(dev)
call = lines("maria", "calls")[0]["id"]
app("maria", "mark", "taken", call), time.sleep(2), app("maria", "mark", "closed", call)
assert until(lambda: stages("ana") == [("closed", ["maria"])], 30)
if CONTROL:
    assert until(lambda: queue_with_holders("dev")[0][1] == "closed", 30)
    stop(dev)
time.sleep(20)
stop(maria)
time.sleep(60)
assert not queue_with_holders("tom")
spawn("pager", "app", "--folder", "tom", "follow")
time.sleep(2)
if os.environ.get("STAY"):
    page("dev", 4)
else:
    app("dev", "calls")
time.sleep(25)
paged = [json.loads(line)["call"]["stage"] for line in open("pager.log") if "The water" in line]
finish(
    "shown" not in paged and not lines("tom", "calls"),
    "the closed call is new nowhere",
    f"Tom's desk has {queue_with_holders('tom')}, its `follow` printed {paged}, and the caller sees {stages('ana')}",
)
