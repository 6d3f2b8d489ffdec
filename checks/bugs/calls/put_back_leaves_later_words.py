"""Maria takes a call with `mark`, and its caller adds words. At the end of her shift she puts both back with `mark new`, which exits with 0. Only the first goes to the next desk, and the minute of the later words is cancelled.
Right: both reach it. (Control: she marks the later words as taken first.)"""

import os
import time

from apps import app, lines, page
from desks import queue_with_holders, start_desks
from rig import CONTROL, finish, stop, until

nodes = start_desks(("maria", "hall"), ("tom", "hill"))
maria, _ = page("maria", 0), page("tom", 1)
time.sleep(4)
app("ana", "call", "The water is in the house")
app("maria", "mark", "taken", lines("maria", "calls")[0]["id"])
app("ana", "call", "He has stopped breathing")
calls = [it["id"] for it in lines("maria", "calls")]
assert len(calls) == 2
if CONTROL:
    app("maria", "mark", "taken", *calls)
app("maria", "mark", "new", *calls), time.sleep(5)
if not os.environ.get("STAY"):
    stop(maria)
until(lambda: len(queue_with_holders("tom")) == 2, 120)
finish(
    len(queue_with_holders("tom")) == 2,
    "the staffed desk has the call and its later words",
    f"it has {queue_with_holders('tom')}",
)
