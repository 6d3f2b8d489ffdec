"""Ana unblocks Ben and closes her app. Ben then sends an emergency. Her gateway restarts with its clock behind, and she opens the app.
What he wrote after the block must be shown. Needs libfaketime. (CONTROL: the gateway restarts with the right time.)"""

import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, spawn, until

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
quay, first, _ = node("quay"), page("ana", 0), page("ben", 1)
assert send("ben", "ana", "Hello")
app("ana", "trust", "ben", "blocked")
time.sleep(45)  # The block lasts longer than the emergency will wait.
app("ana", "trust", "ben", "accepted")
kill(first)
time.sleep(10)
assert send("ben", "ana", "The roof is off", "saved", 20, "--emergency")
kill(quay)
time.sleep(10)
quay = spawn("quay", "node", "cove/nodes/quay/node.toml", env=wrong_clock("+0" if CONTROL else "-1h"))
page("ana", 2)


def is_shown():
    return any(m["text"] == "The roof is off" for m in lines("ana", "list", "ben"))


until(is_shown, 20)
# The gateway gets the right time back, and Ben's app repeats the emergency.
kill(quay), node("quay")
assert send("ben", "ana", "Did you get that?", seconds=30)
until(is_shown, 90)
finish(
    is_shown(),
    "Ana sees the emergency, written 10 s after she unblocked Ben",
    f"she sees {[m['text'] or m['state'] for m in lines('ana', 'list', 'ben')]}, and Ben sees {[m['state'] for m in lines('ben', 'list', 'ana')]}",
)
