"""After her backup Ana posts to a group whose members are away. She is restored, and the post's lifetime passes. Right: the group says so, and no other conversation.
The group says nothing. Ben's private conversation reports a message, and so does a new request from "Unknown". (CONTROL: she writes to Ben.) Needs libfaketime."""

import time

from apps import PASSPHRASE, app, lines, page, send
from clocks import later_clocks
from groups import members
from rig import CONTROL, finish, spawn, stop, until
from villages import know, one_gateway

env = later_clocks(0)
quay, cards = one_gateway("ana", "ben", "cai")
stop(quay), spawn("quay", "node", "cove/nodes/quay/node.toml", env=env)
know("ana", cards, "ben"), know("ben", cards, "ana", "cai"), know("cai", cards, "ben")
ana, ben, cai = (page(who, i) for i, who in enumerate(cards))
app("ben", "group", "make", "street", "ana", "cai")
assert until(lambda: members("ana") and members("cai"), 60)
time.sleep(3), stop(ben, cai)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
to = "ben" if CONTROL else "street"
assert send("ana", to, "The road is open", "saved")
time.sleep(2), stop(ana)
app("new", "restore", "ana.backup", input=PASSPHRASE)
new = page("new", 3, env=env)
time.sleep(5), stop(new), later_clocks(73), time.sleep(4)
page("new", 4, env=env)


def reporting():
    return [
        it["name"]
        for it in lines("new", "list")
        if any(line["state"] == "forgotten" for line in lines("new", "list", it["key"]))
    ]


until(reporting, 20), time.sleep(2)
finish(reporting() == [to], f"a report in {to} alone", f"reports in {reporting()}")
