"""Pier and Chapel are on an island that only a stick joins to Town. Ana at Pier and Cai at Chapel each send Ben in Town an emergency. A stick takes both
there and brings his receipts back, so both senders see "delivered". Two minutes later no node should say that an emergency can't leave.
In the control no link joins Pier to Chapel, and the stick calls at each."""

import time

from apart import open_ports, site, stay_at
from apps import resident, send
from desks import attach
from islands import carry, islands, problems, start
from listings import talk
from regions import link
from rig import CONTROL, finish, until

NAMES = ["town", "pier", "chapel"]
islands(
    site("town", 0),
    site("pier", 1, x_km=50),
    site("chapel", 2, x_km=51),
    "" if CONTROL else link("pier", "chapel"),
)
open_ports(NAMES), start(NAMES)
cards = {}
for i, who in enumerate(["ben", "ana", "cai"]):
    cards[who] = resident(who, NAMES[i])
    stay_at(i, who), attach(who, i)
for who in "ana", "cai":
    assert send(who, cards["ben"], "The roof is off", "saved", 20, "--emergency")
time.sleep(45)

for name in NAMES[1:]:
    carry(name, "town"), time.sleep(5), carry("town", name)
assert until(lambda: all(talk(who, cards["ben"])[0][1] == "delivered" for who in ("ana", "cai")), 30)


def alarms():
    return [f"{name}: {problem}" for i, name in enumerate(NAMES) for problem in problems(i)]


finish(until(lambda: not alarms(), 120), "no node lists a delivered emergency as stuck", alarms())
