"""Cai has made a group with Ana, Ben and Dee, and only a busy radio joins Ana to Ben. Ana sends Ben an emergency, which is her first word to him.
She then removes Dee from the group, and makes another group with Ben. The radio falls idle, and Ben's app learns who she is. Ben posts to the first group.
Right: Dee doesn't get that, and Ben is in the second group. (CONTROL: Ana's first word is an ordinary text.)"""

import base64
import os
import time

from apart import keep_apart
from apps import app, lines, resident, send
from desks import attach
from nodes import start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until

air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("hall", 0) + radio, gateway("hill", 1) + radio, channel("hall", "hill"))
HOMES = {"ana": "hall", "ben": "hill", "cai": "hall", "dee": "hill"}
cards = {who: resident(who, home) for who, home in HOMES.items()}
for who in "ana", "ben", "dee":
    app("cai", "add", cards[who])
app("ana", "add", cards["ben"]), app("ana", "add", cards["dee"])
keep_apart(hall=["ana", "cai"], hill=["ben", "dee"])
start_first("hall", "hill")
for i, who in enumerate(HOMES):
    attach(who, i)
anas_key = lines("ana", "status")[0]["me"]["key"]


def groups(who):
    talks = [talk for talk in lines(who, "list") if talk["party"] == "group"]
    return {talk["name"]: sorted(it["name"] for it in talk["group"]["members"]) for talk in talks}


app("cai", "group", "make", "Street", "ana", "ben", "dee")
assert until(lambda: all("Street" in groups(who) for who in HOMES), 60)
for _ in range(10):
    assert send("cai", "dee", base64.b64encode(os.urandom(900)).decode(), "saved")
if CONTROL:
    assert send("ana", "ben", "Dee's phone was stolen", "saved")
else:
    assert send("ana", "ben", "Dee's phone was stolen", "delivered", 60, "--emergency")
app("ana", "group", "remove", "Street", "dee")
app("ana", "group", "make", "Boats", "ben")
assert send("ana", "ben", "I have taken her out", "delivered", 240)
assert until(lambda: any(talk["key"] == anas_key for talk in lines("ben", "list")), 120)
time.sleep(int(os.environ.get("WAIT", 30)))
bens = groups("ben")
assert send("ben", "Street", "The key is under the mat", "saved")
has_leaked = until(lambda: any(it["text"] for it in lines("dee", "list", "Street")), 10)
finish(
    not has_leaked and "Boats" in bens,
    "Ben has Ana's changes, and Dee doesn't get his post",
    f"Dee got it: {has_leaked}; Ben's groups were {bens}, and Ana's {groups('ana')}",
)
