"""While the gateway is off, Ana checks in three times, and the last replaces the other two. She then writes a text. The gateway starts and saves those, while Ben's phone is off.
She cancels the last check-in, so the earlier two go after all. She then asks for supplies. Nobody restores anything, so Ben must see no notice of a restore, and at most one
missing message. (CONTROL: she doesn't cancel.)"""

import time

from apart import open_at, site, start
from apps import app, friends, lines
from regions import region
from rig import CONTROL, finish, kill, until

region(site("hall", 0))
hall = start("hall", 0)
friends("hall", "hall")
open_at(0, "ana")
phone = open_at(0, "ben")
app("ana", "send", "--to", "ben", "--until", "delivered", "Hello")
kill(phone, hall), open("ben.log", "w").close(), time.sleep(1)
for more in ["--replace-need"], [], ["--replace-need", "At the school"]:
    last = lines("ana", "check-in", "--to", "ben", "--until", "waiting", *more)[-1]["id"]
app("ana", "send", "--to", "ben", "--until", "waiting", "The road is shut")
start("hall", 0)
assert until(lambda: lines("ana", "list", "ben")[-1]["state"] == "saved", 40)
if not CONTROL:
    app("ana", "cancel", last)
time.sleep(1)
app("ana", "check-in", "--to", "ben", "--supplies")
open_at(0, "ben")
app("ana", "send", "--to", "ben", "--until", "delivered", "Call me")
states = [it["state"] for it in lines("ben", "list", "ana")]
finish(
    "restored" not in states and states.count("missing") <= 1,
    "no notice of a restore, and at most one gap",
    f"Ben's lines are {states}",
)
