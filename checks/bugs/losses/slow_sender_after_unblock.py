"""Ben's clock is 40 s slow, which the app counts as right. Ana unblocks him, and 10 s later he sends an emergency.
It must be shown. Needs libfaketime. (CONTROL: his clock is right.)"""

import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
node("quay"), page("ana", 0), page("ben", 1, env=wrong_clock("+0" if CONTROL else "-40"))
assert send("ben", "ana", "Hello")
app("ana", "trust", "ben", "blocked")
time.sleep(45)
app("ana", "trust", "ben", "accepted")
time.sleep(10)
assert send("ben", "ana", "The roof is off", "saved", 20, "--emergency")


def is_shown():
    return any(m["text"] == "The roof is off" for m in lines("ana", "list", "ben"))


until(is_shown, 45)
assert send("ben", "ana", "Did you get that?")
until(is_shown, 90)
finish(
    is_shown(),
    "Ana sees the emergency, written 10 s after she unblocked Ben",
    f"she sees {[m['text'] or m['state'] for m in lines('ana', 'list', 'ben')]}, and Ben sees {[m['state'] for m in lines('ben', 'list', 'ana')]}",
)
