"""Ana blocks Eve, and leaves the group that they share with Ben. Eve adds her again, and Ben, who knows of no quarrel, writes to
the group. Ana is then a member again. Right: she stays outside, as someone who is blocked can't add her. (CONTROL: Eve adds nobody.)"""

from apps import app, lines, page, send
from groups import members
from listings import texts
from rig import CONTROL, finish, until
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "eve")
know("eve", cards, "ana", "ben"), know("ana", cards, "eve")
[page(who, i) for i, who in enumerate(cards)]
app("eve", "group", "make", "street", "ana", "ben")
assert until(lambda: members("ana") and members("ben"), 60)
app("ana", "group", "leave", "street"), app("ana", "trust", "eve", "blocked")
assert until(lambda: len(members("eve")) == len(members("ben")) == 2, 60)
if not CONTROL:
    app("eve", "group", "add", "street", "ana")
    until(lambda: len(members("ben")) == 3, 30)
assert send("ben", "street", "Who has a pump?", "saved")
is_back = until(lambda: members("ana"), 60)
changes = [
    (it["group"]["from"], [m["name"] for m in it["group"]["change"]["added"]])
    for it in lines("ana", "list", "street")
    if it["group"]["change"]
]
finish(
    not is_back,
    "Ana stays outside",
    f"she is a member: {bool(is_back)}, reads {texts('ana', 'street')}, and the last change's author is {changes[-1][0]}",
)
