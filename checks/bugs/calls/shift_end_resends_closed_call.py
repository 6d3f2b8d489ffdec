"""Dev ends his shift with Ctrl-C while a call is untaken and the gateways are restarting. His colleague Maria then takes the call, closes it and leaves.
When Dev next starts his app, it sends the call again before it reads her marks, and the next desk has it as new.
Right: a closed call is new nowhere. (Control: the gateways stay up.)"""

import json
import time

from apps import app, lines, page
from desks import queue_with_holders, stages, start_desks
from nodes import node
from rig import CONTROL, finish, spawn, stop, until

nodes = start_desks(("maria", "hall"), ("dev", "hall"), ("tom", "hill"))
maria, dev, _, _ = page("maria", 0), page("dev", 1), page("tom", 2), page("ana", 3)
time.sleep(4)
app("ana", "call", "The water is in the house")
assert until(lambda: queue_with_holders("maria") and queue_with_holders("dev"), 30)
time.sleep(2)
if CONTROL:
    stop(dev)
else:
    [stop(it) for it in nodes], stop(dev), node("hall"), node("hill"), time.sleep(6)
call = lines("maria", "calls")[0]["id"]
app("maria", "mark", "taken", call), time.sleep(2), app("maria", "mark", "closed", call)
assert until(lambda: stages("ana") == [("closed", ["maria"])], 30)
time.sleep(5)
stop(maria)
time.sleep(25)
assert not queue_with_holders("tom")
spawn("pager", "app", "--folder", "tom", "follow")
time.sleep(2)
page("dev", 4)
time.sleep(25)
paged = [json.loads(line)["call"]["stage"] for line in open("pager.log") if "The water" in line]
finish(
    "shown" not in paged and not lines("tom", "calls"),
    "the closed call is new nowhere",
    f"Tom's desk has {queue_with_holders('tom')}, its `follow` printed {paged}, and the caller sees {stages('ana')}",
)
