"""One gateway, and no fault. Cai left the group earlier. While Ana's app is closed, Ben texts Cai and adds him again, and Cai removes Eve. Both
changes wait at Ana's gateway. Her `send` collects them, throws the removal away, and Eve reads her post.
Right: Eve gets no copy. (CONTROL: Cai was never a member before.)"""

import json

from apps import app, lines
from groups import members
from listings import key_of, texts
from rig import CONTROL, finish
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "cai", "eve")
for who in cards:
    know(who, cards, *(other for other in cards if other != who))
eve = key_of("eve")
app("ben", "group", "make", "street", "ana", "eve", *([] if CONTROL else ["cai"]))
if not CONTROL:
    app("cai", "group", "leave", "street")
assert len(members("ana")) == len(members("ben")) == len(members("eve")) == 3
# Cai collects these before he acts, which frees earlier slots of the store for his change.
for i in range(8):
    app("ben", "send", "--to", "cai", f"Come back {i}")
app("ben", "group", "add", "street", "cai")
lines("cai", "list"), lines("ben", "list")
app("cai", "group", "remove", "street", "eve")
assert eve not in members("ben")
post = json.loads(app("ana", "send", "--to", "street", "The key is under the mat").stdout)
copies = sorted(it["to"]["name"] for it in post["group"]["copies"])
finish("eve" not in copies, "no copy for Eve", f"copies for {copies}, and Eve reads {texts('eve', 'street')}")
