"""Ana's backup is from a day on which Ben was blocked, and she has unblocked him since, on a visit to Quay. Quay goes dark, and she restores at Hill, their home. Ben sends a text
there and closes his app. Hers discards it, for want of her roster, and she reopens it. Quay comes back, the roster lifts the block, and she reopens
her app once more. Right: when Ben's app runs again she gets his text. (CONTROL: her app stays open throughout.)"""

import time

import isolated  # noqa: F401
from apart import leave_wifi, open_at, site, start
from apps import PASSPHRASE, app, friends, lines, send
from family import received
from nodes import await_routes
from regions import link, region
from rig import CONTROL, finish, kill, stop, until

region(site("quay", 0), site("hill", 1), link("quay", "hill"))
quay = start("quay", 0)
friends("hill", "hill")
phones = open_at(0, "ana"), open_at(0, "ben")
assert send("ben", "ana", "Hi") and send("ana", "ben", "Hello")
time.sleep(3)
app("ana", "trust", "ben", "blocked")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ana", "trust", "ben", "accepted")
time.sleep(3), kill(*phones), stop(quay), leave_wifi(0)
start("hill", 1)
app("new", "restore", "ana.backup", input=PASSPHRASE)
hers, his = open_at(1, "new"), open_at(1, "ben")


def reopen(child):
    time.sleep(4)
    return child if CONTROL else (stop(child), open_at(1, "new"))[1]


assert send("ben", "ana", "We are on the roof", "saved")
stop(his)
hers = reopen(hers)
start("quay", 0), await_routes(2)
assert until(lambda: lines("new", "list")[0]["trust"] == "accepted", 60)
hers = reopen(hers)
open_at(1, "ben")
assert send("ben", "ana", "Did you get that?", "delivered", 60)
finish(
    until(lambda: "We are on the roof" in received("new", "ben"), 90),
    "Ana gets his text",
    f"she has {[(it['text'], it['state']) for it in lines('new', 'list', 'ben')]}; "
    f"he has {[(it['text'], it['state']) for it in lines('ben', 'list', 'ana')]}",
)
