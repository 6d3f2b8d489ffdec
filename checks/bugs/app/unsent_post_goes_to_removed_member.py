"""With no gateway in reach, Ana writes to her group. She sees that Cai is in it, and removes him while the text is still only
on her device. A gateway then comes back. Right: Cai gets no copy, as "each member stops sending to them on hearing of this".
(CONTROL: she removes him before she writes.)"""

import time

from apps import app, lines, page, send
from commands import press
from groups import members
from listings import texts
from nodes import start_node
from rig import CONTROL, finish, stop, until
from villages import know, one_gateway

quay, cards = one_gateway("ana", "ben", "cai")
know("ana", cards, "ben", "cai")
app("ana", "group", "make", "street", "ben", "cai")
assert until(lambda: members("ben") and members("cai"), 60)
stop(quay)
page("ana", 0)
steps = [
    lambda: send("ana", "street", "We hide at the mill tonight", "waiting"),
    lambda: "answer" in press("ana", "edit_group", group="street", remove=["cai"]),
]
assert all(step() for step in (steps[::-1] if CONTROL else steps))
assert len(members("ana")) == 2 and [it["state"] for it in lines("ana", "list", "street") if it["text"]] == [
    "waiting"
]
time.sleep(5)
start_node("quay", 0, 60)
assert until(lambda: texts("ben", "street") and not members("cai"), 120)
time.sleep(3)
finish(not texts("cai", "street"), "Cai reads nothing", f"he reads {texts('cai', 'street')}")
