"""One gateway, and no fault. While Ana's app is closed, Ben texts Cai, removes Eve from their group, and later leaves it. Ana's `send`
collects both changes, his leaving first, and throws the removal away. Eve reads her post.
Right: Eve gets no copy. (CONTROL: Ben stays.)"""

import json

from apps import app, lines
from groups import members
from listings import key_of, texts
from rig import CONTROL, finish
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "cai", "eve")
know("ben", cards, "ana", "cai", "eve")
eve = key_of("eve")
app("ben", "group", "make", "street", "ana", "cai", "eve")
assert members("ana") == members("cai") == members("eve") == members("ben")
# Cai collects these before Ben leaves, which frees earlier slots of the store for that word.
for i in range(8):
    app("ben", "send", "--to", "cai", f"About Eve {i}")
app("ben", "group", "remove", "street", "eve")
assert eve not in members("cai") and lines("ben", "list")
if not CONTROL:
    app("ben", "group", "leave", "street")
post = json.loads(app("ana", "send", "--to", "street", "The key is under the mat").stdout)
finish(
    all(it["to"]["key"] != eve for it in post["group"]["copies"]),
    "no copy for Eve",
    f"Eve reads {texts('eve', 'street')}",
)
