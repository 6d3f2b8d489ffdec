"""Bea, a dispatcher of Bay who is in Hill, is shown Ana's call while Bob is off. Bob starts, takes the call and closes it, and the border is up.
Right: it leaves Bea's list. It stays there as new, and her take then opens it again for everyone. (CONTROL: Bea is in Bay.)"""

import time

from apps import app, lines
from counties import run
from desks import queue, queue_with_holders, stages
from evacuation import WORDS, call_bea
from rig import finish, until

_, hers = call_bea()
run("bob")
his = until(lambda: lines("bob", "calls"), 30)[0]["id"]
app("bob", "mark", "taken", his), app("bob", "mark", "closed", his)
is_gone = until(lambda: time.sleep(2) or (WORDS, "shown") not in queue("bea"), 60)
before = queue("bea")
if not is_gone:
    app("bea", "mark", "taken", hers[0]["id"]), time.sleep(5)
finish(
    is_gone,
    "the closed call is not new for Bea",
    f"she has {before}; then Bob has {queue_with_holders('bob')}, and Ana sees {stages('ana')}",
)
