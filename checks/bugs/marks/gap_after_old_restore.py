"""Ana restores a backup. Afterwards she meets Ben, whose identity is newer than the restore. His first text waits at a gateway that
dies, and his second comes. The gap must be pending, and missing four days later. She is told instead that it "is not in your backup"
and "may be on your old device", for good. Needs libfaketime. (CONTROL: she never restores.)"""

import os
import time

from apps import app, lines, page, resident, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, link, region
from rig import CONTROL, finish, kill, spawn, until

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
ana = resident("old", "quay")
if CONTROL:
    os.rename("old", "ana")
else:
    (
        app("old", "backup", "backup", input="a long passphrase\n"),
        app("ana", "restore", "backup", input="a long passphrase\n"),
    )
time.sleep(3)
app("ana", "add", resident("ben", "hill")), app("ben", "add", ana, "--name", "ana")
hill = node("hill")
[first] = lines("ben", "send", "--to", "ana", "--timeout-s", 60, "Take the north road")
assert first["state"] == "saved"
kill(hill)
app("ben", "cancel", first["id"])  # So that his app does not repeat it at the next gateway.
quay, running = node("quay"), page("ana", 0)
assert send("ben", "ana", "I am at the school", "delivered", 90)


def gap(**options):
    return [
        m["state"]
        for m in lines("ana", "list", "ben", **options)
        if not m["text"] and m["state"] != "restored"
    ]


early = gap()
for child in (quay, running):
    kill(child)
env = wrong_clock("+4d")
spawn("quay", "node", "cove/nodes/quay/node.toml", env=env), page("ana", 0, env=env)
until(lambda: gap() == ["missing"], 30)
finish(
    set(early) <= {"pending", "missing"} and gap() == ["missing"],
    "a pending gap that turns missing",
    f"it is {early} at first, and {gap()} four days later",
)
