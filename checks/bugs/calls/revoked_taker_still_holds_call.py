"""Dora and Olga take one call while their gateway is off, and then find out. Olga is revoked. A take counts
only while the plan lists its dispatcher, so the call must be Dora's alone, and she must be able to close it.
(CONTROL: Olga does not take it.)"""

import time

from apps import app, lines, publish
from desks import attach, queue_with_holders, start_desks
from nodes import start_node
from regions import sign
from rig import CONTROL, finish, harbor, kill, until

hall, hill = start_desks(("dora", "hall"), ("olga", "hall"))
attach("dora", 0), attach("olga", 1)
app("ana", "call", "Trapped on the roof")
assert until(lambda: queue_with_holders("dora") and queue_with_holders("olga"), 30)
ids = {who: lines(who, "calls")[0]["id"] for who in ("dora", "olga")}
kill(hall, hill)
for who in ["dora"] if CONTROL else ids:
    app(who, "mark", "taken", ids[who], must=False)
start_node("hall", 0, 30), start_node("hill", 1, 30)
assert CONTROL or until(lambda: len(queue_with_holders("dora")[0][2]) == 2, 60)
harbor("region", "revoke", "cove.toml", "olga", "--desk")
sign()
assert publish("dora").returncode == 0
time.sleep(25)
held_by, closed = queue_with_holders("dora")[0][2], app("dora", "mark", "closed", ids["dora"], must=False)
finish(
    held_by == ["dora"] and closed.returncode == 0,
    "Dora alone has the call, and closes it",
    f"it is held by {held_by}, and `mark closed` exits with {closed.returncode} {closed.stderr}",
)
