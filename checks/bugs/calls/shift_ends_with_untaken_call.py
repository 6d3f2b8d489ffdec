"""A desk's only dispatcher has taken one of two calls, and both callers have closed their apps. She ends her shift as the guide says: she puts hers back and stops the app. The call that nobody took reaches no other desk.
Right: the staffed desk has both. (Control: she had taken both.)"""

import time

from apps import app, lines, page, resident
from desks import queue_with_holders, start_desks
from rig import CONTROL, finish, stop, until

nodes = start_desks(("maria", "hall"), ("tom", "hill"))
resident("bo", "hall")
maria, _ = page("maria", 0), page("tom", 1)
time.sleep(4)
app("ana", "call", "The water is in the house")
app("bo", "call", "The roof has gone")
calls = [it["id"] for it in lines("maria", "calls")]
mine = calls if CONTROL else calls[:1]
app("maria", "mark", "taken", *mine), time.sleep(2)
app("maria", "mark", "new", *mine), time.sleep(5)
stop(maria)
until(lambda: len(queue_with_holders("tom")) == 2, 130)
finish(
    len(queue_with_holders("tom")) == 2,
    "the staffed desk has both calls",
    f"it has {queue_with_holders('tom')}",
)
