"""Ana blocks Ben and closes her app. Ben writes. Later she unblocks him with `harbor app trust`, and opens the app.
All that Ben wrote during the block must stay away. (CONTROL: her app is open while she unblocks him.)"""

import time

from apps import app, friends, lines, page, send
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, until

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
node("quay"), page("ben", 1)
first = page("ana", 0)
assert send("ben", "ana", "Before the block")
app("ana", "trust", "ben", "blocked")
time.sleep(2)
kill(first)
time.sleep(5)
for n in range(3):
    assert send("ben", "ana", f"Abuse {n}", "saved")
time.sleep(15)
if CONTROL:
    page("ana", 2)
    assert until(lambda: app("ana", "status", must=False).returncode == 0, 10)
    app("ana", "trust", "ben", "accepted")
else:
    app("ana", "trust", "ben", "accepted")
    page("ana", 2)
time.sleep(3)
assert send("ben", "ana", "After the block")
time.sleep(20)
shown = [m["text"] for m in lines("ana", "list", "ben") if m["state"] == "received"]
states = [m["state"] for m in lines("ben", "list", "ana")]
finish(
    shown == ["Before the block", "After the block"],
    "Ana sees only the texts from before and after the block",
    f"she sees {shown}, and Ben sees {states}",
)
