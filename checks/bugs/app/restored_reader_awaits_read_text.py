"""Ana and Ben share a group. Ben makes a backup. Ana's text then passes her photo on a slow link, and is delivered. Ben restores the backup before
the photo comes. Both his conversation and the group then say that a message is still on its way, though Ana's app has all as delivered and will
never send it. Right: no gap is pending. (CONTROL: the photo comes before the restore.)"""

import os
import time

from apps import app, friends, lines, page, send
from nodes import start_first
from proxies import move_port, throttle
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, kill, until

PASSPHRASE = "a long passphrase\n"
region(gateway("west", 0), gateway("east", 1), link("west", "east"))
ana, ben = friends("west", "east")
move_port("east", BASE + 3, BASE + 12), throttle(BASE + 3, BASE + 12, 400_000)
start_first("west", "east")
page("ana", 0)
old = page("ben", 1)
assert send("ana", "ben", "Hi") and send("ben", "ana", "Hello")
app("ana", "group", "make", "street", "ben")
assert until(lambda: lines("ben", "list", "street"), 20)
app("ben", "backup", "ben.backup", input=PASSPHRASE)
open("photo", "wb").write(os.urandom(1_500_000))
app("ana", "send", "--to", "ben", "--file", "photo"), time.sleep(1)
assert send("ana", "ben", "That is our street", "delivered", 60)


def has_photo(who):
    return any(it["file"] for it in lines(who, "list", "ana"))


assert until(lambda: has_photo("ben"), 90) if CONTROL else not has_photo("ben")
time.sleep(CONTROL), kill(old)
app("new", "restore", "ben.backup", input=PASSPHRASE)
page("new", 2)
assert until(lambda: all(it["state"] != "saved" for it in lines("ana", "list", "ben")), 150)
assert send("ana", "ben", "Are you back?", "delivered", 60)


def shown():
    return {
        name: [it["text"] or it["state"] for it in lines("new", "list", name)] for name in ("ana", "street")
    }


finish(until(lambda: "pending" not in str(shown()), 30), "no pending gap", f"Ben's lines are {shown()}")
