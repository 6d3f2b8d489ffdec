"""After her backup Ana posts three times to a group of 25, and sees all delivered. Five seconds later she closes the app. She is restored, and the lifetime passes.
Right: no report of an expiry. (CONTROL: she closes it after 75 s.) Needs libfaketime."""

import time

from apps import PASSPHRASE, app, lines, page, send
from clocks import later_clocks
from counties import run
from groups import members
from rig import CONTROL, finish, spawn, stop, until
from villages import know, one_gateway

OTHERS = [f"m{n}" for n in range(24)]
env = later_clocks(0)
quay, cards = one_gateway("ana", *OTHERS)
stop(quay), spawn("quay", "node", "cove/nodes/quay/node.toml", env=env)
know("ana", cards, *OTHERS)
for who in OTHERS:
    know(who, cards, "ana")
others, ana = [run(who) for who in OTHERS], page("ana", 0)
app("ana", "group", "make", "street", *OTHERS)
assert until(lambda: all(map(members, OTHERS)), 60)
time.sleep(3), stop(ana)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
ana = page("ana", 1)
for n in range(3):
    assert send("ana", "street", f"Post {n}")
    time.sleep(3)
time.sleep(75 if CONTROL else 2), stop(ana, *others)
app("new", "restore", "ana.backup", input=PASSPHRASE)
new = page("new", 3, env=env)
time.sleep(5), stop(new), later_clocks(73), time.sleep(4)
page("new", 4, env=env), time.sleep(8)
states = [line["state"] for it in lines("new", "list") for line in lines("new", "list", it["key"])]
finish("forgotten" not in states, "no report of a delivered post", states)
