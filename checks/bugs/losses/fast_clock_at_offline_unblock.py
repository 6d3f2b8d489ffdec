"""Ana unblocks Ben with no gateway in reach, on a clock that is 50 s fast just then, and closes her app for over a minute. Some seconds after the
unblock he sends an emergency. It must be shown. Needs libfaketime. (CONTROL: her clock is right.)"""

import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, stop, until

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
quay, running = node("quay"), page("ana", 0)
page("ben", 1)
assert send("ben", "ana", "Hello")
app("ana", "trust", "ben", "blocked")
for child in (running, quay):
    stop(child)
time.sleep(5)
app("ana", "trust", "ben", "accepted", env=wrong_clock("+0" if CONTROL else "+50"))
reopens = time.monotonic() + 70
time.sleep(3)
node("quay")
assert send("ben", "ana", "The roof is off", "saved", 40, "--emergency")
time.sleep(max(0, reopens - time.monotonic()))
page("ana", 2)
assert send("ben", "ana", "Did you get that?", "delivered", 40)


def seen():
    return [m["text"] or m["state"] for m in lines("ana", "list", "ben")]


finish(
    until(lambda: "The roof is off" in seen(), 30),
    "Ana sees the emergency, written after she unblocked Ben",
    f"she sees {seen()}",
)
