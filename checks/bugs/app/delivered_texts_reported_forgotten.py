"""After her backup Ana writes 60 texts to Ben, who then opens his app. She sees them all delivered. Her phone is lost half a second later, and she restores.
Right: none is reported as expired. (CONTROL: the phone is lost after 50 s.) Needs libfaketime."""

import time

from apps import PASSPHRASE, app, lines, page, send
from clocks import later_clocks
from rig import CONTROL, finish, kill, spawn, stop, until
from villages import know, one_gateway

env = later_clocks(0)
quay, cards = one_gateway("ana", "ben")
stop(quay), spawn("quay", "node", "cove/nodes/quay/node.toml", env=env)
know("ana", cards, "ben"), know("ben", cards, "ana")
ana, ben = page("ana", 0), page("ben", 1)
assert send("ana", "ben", "Hello") and send("ben", "ana", "Hello")
time.sleep(1), stop(ben)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
for n in range(60):
    assert send("ana", "ben", f"Text {n}", "saved")
ben = page("ben", 1)
assert until(lambda: all(it["state"] != "saved" for it in lines("ana", "list", "ben")), 30)
time.sleep(50 if CONTROL else 0.5), kill(ana)
app("new", "restore", "ana.backup", input=PASSPHRASE)
new = page("new", 2, env=env)
time.sleep(5), stop(new, ben), later_clocks(73), time.sleep(4)
page("new", 3, env=env)


def reports():
    return sum(it["state"] == "forgotten" for it in lines("new", "list", "ben"))


finish(not until(reports, 20), "no report", reports())
