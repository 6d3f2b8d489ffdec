"""Ana and Ben make backups. He reads her next nine texts, and one more is saved at her gateway, which then goes down. Both restore, and she writes
again. When her gateway is back, its text comes, and Ben's app says that texts which his lost device read are still on their way, though nothing will
ever send them. Right: no gap is pending. (CONTROL: the gateway is back before she writes again.)"""

import time

from apart import cables
from apps import app, friends, lines, page, send
from nodes import start_first
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

PASSPHRASE = "a long passphrase\n"
region(gateway("west", 0), gateway("east", 1), link("west", "east"))
friends("west", "east")
set_up = cables("west", "east")
west, _ = start_first("west", "east")
ana, ben = page("ana", 0), page("ben", 1)
assert send("ana", "ben", "Hi") and send("ben", "ana", "Hello") and send("ana", "ben", "All well?")
for who in ("ana", "ben"):
    app(who, "backup", who + ".backup", input=PASSPHRASE)
assert all(send("ana", "ben", f"Read {n}") for n in range(9))
kill(ben), set_up(False), time.sleep(1)
assert send("ana", "ben", "Unread", "saved")
kill(ana, west)
for i, who in enumerate(("ana", "ben")):
    app("new-" + who, "restore", who + ".backup", input=PASSPHRASE), page("new-" + who, 2 + i)


def shown():
    return [it["text"] or it["state"] for it in lines("new-ben", "list", "ana")]


def bring_west_back():
    set_up(True), start_first("west")
    assert until(lambda: "Unread" in shown(), 60), shown()


if CONTROL:
    bring_west_back()
time.sleep(3)
assert send("new-ana", "ben", "I have a new phone", "delivered", 60)
if not CONTROL:
    bring_west_back()
assert send("new-ana", "ben", "Are you there?", "delivered", 60)
finish(until(lambda: "pending" not in shown(), 30), "no pending gap", f"Ben's lines are {shown()}")
