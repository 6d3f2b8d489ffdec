"""Ana unblocks Ben and closes her app. Ben then sends an emergency. Her gateway restarts with its clock behind, and she opens the app.
What he wrote after the block must be shown. Needs libfaketime. (CONTROL: the gateway restarts with the right time.)"""

import os
import time

from rig import app, finish, gateway, lines, node, page, region, resident, send, spawn, until, wrong_clock

region(gateway("quay", 0))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
app("ana", "add", ben), app("ben", "add", ana)
quay, first, _ = node("quay"), page("ana", 0), page("ben", 1)
assert send("ben", "ana", "Hello")
app("ana", "trust", "ben", "blocked")
time.sleep(45)  # The block lasts longer than the emergency will wait.
app("ana", "trust", "ben", "accepted")
first.kill(), first.wait()
time.sleep(10)
assert send("ben", "ana", "The roof is off", "saved", 20, "--emergency")
quay.kill(), quay.wait()
time.sleep(10)
quay = spawn(
    "quay", "node", "cove/nodes/quay/node.toml", env=wrong_clock("+0" if os.environ.get("CONTROL") else "-1h")
)
page("ana", 2)


def is_shown():
    return any(m["text"] == "The roof is off" for m in lines("ana", "list", "ben"))


until(is_shown, 20)
# The gateway gets the right time back, and Ben's app repeats the emergency.
quay.kill(), quay.wait(), node("quay")
assert send("ben", "ana", "Did you get that?", seconds=30)
until(is_shown, 90)
finish(
    is_shown(),
    "Ana sees the emergency, written 10 s after she unblocked Ben",
    f"she sees {[m['text'] or m['state'] for m in lines('ana', 'list', 'ben')]}, and Ben sees {[m['state'] for m in lines('ben', 'list', 'ana')]}",
)
