"""Ana posts 40 times to a group of 32, whose other apps are closed. Her gateway is off when she cancels all 40. When it is back, her app
tells it of only the last 1,024 copies, so the members read the first posts. Right: they read none. (CONTROL: the gateway stays on.)"""

import time

from apps import app, lines, page
from commands import press
from listings import texts
from nodes import start_node
from rig import CONTROL, finish, kill, until
from villages import one_gateway

others = [f"m{i}" for i in range(31)]
quay, cards = one_gateway("ana", *others)
app("ana", "group", "make", "street", *(cards[who] for who in others))
page("ana", 0)
ids = [
    press("ana", "send", contact="street", label=i + 1, content={"text": f"Post {i}"})["answer"]["id"]
    for i in range(40)
]
assert until(lambda: all(it["state"] != "waiting" for it in lines("ana", "list", "street")), 60)
if not CONTROL:
    kill(quay)
    assert until(lambda: not lines("ana", "status")[0]["gateway"], 30)
assert all(press("ana", "cancel", message=it)["answer"]["state"] == "cancelled" for it in ids)
if not CONTROL:
    start_node("quay", 0, 60)
assert until(lambda: lines("ana", "status")[0]["gateway"], 60)
time.sleep(5)
finish(not texts("m0", "street"), "no cancelled post is shown", f"a member reads {texts('m0', 'street')}")
