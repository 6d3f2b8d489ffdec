"""Ben blocks Ana, her text is thrown away, and he unblocks her. She then restores a backup that has that text, and writes again. Right: no line of his says that
a message is on its way, as none will ever be shown. (Control: she writes again with no restore.)"""

import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, finish, until


def states():
    return [it.get("text") or it["state"] for it in lines("ben", "list", "ana")]


region(gateway("hall", 0))
ana, ben = resident("ana", "hall"), resident("ben", "hall")
app("ana", "add", ben, "--name", "ben"), app("ben", "add", ana, "--name", "ana")
node("hall"), page("ben", 0)
assert until(lambda: node_status(0), 30) and send("ana", "ben", "before")
app("ben", "trust", "ana", "blocked")
time.sleep(3)
assert send("ana", "ben", "during", "saved")
time.sleep(3)
app("ben", "trust", "ana", "accepted")
time.sleep(3)
assert send("ana", "ben", "after")
who = "ana"
if not CONTROL:
    app("ana", "backup", "ana.backup", input="correct horse\n")
    app(who := "laptop", "restore", "ana.backup", input="correct horse\n")
page(who, 1)
assert send(who, "ben", "later", "delivered", 60)
finish(until(lambda: "pending" not in states(), 60), "no line is pending", f"he has {states()}")
