"""Ana blocks Ben, one text of his is discarded, and she lifts the block. They talk, she makes a backup, and five more texts of his are
delivered. She restores the backup, and he writes again. Her app says that those five are still on their way, though his app has
them as delivered and will never send them. Right: no gap is pending. (CONTROL: he writes nothing during the block.)"""

import time

from apps import PASSPHRASE, app, lines, page, send
from rig import CONTROL, finish, kill, until
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben")
know("ana", cards, "ben"), know("ben", cards, "ana")
ana, ben = page("ana", 0), page("ben", 1)
assert send("ben", "ana", "Hello")
app("ana", "trust", "ben", "blocked")
if not CONTROL:
    assert send("ben", "ana", "In the block", "saved")
time.sleep(2)
app("ana", "trust", "ben", "accepted")
time.sleep(2)
assert send("ben", "ana", "Friends again")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
assert all(send("ben", "ana", f"Text {i}") for i in range(5))
kill(ana)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2)
assert until(lambda: any(it["state"] == "restored" for it in lines("ben", "list", "ana")), 30)
assert send("ben", "ana", "Are you back?")


def pending():
    return sum(it["count"] for it in lines("new", "list", "ben") if it["state"] == "pending")


finish(
    until(lambda: not pending(), 20),
    "no pending gap",
    f"Ana's lines are {[it['text'] or it['state'] for it in lines('new', 'list', 'ben')]}",
)
