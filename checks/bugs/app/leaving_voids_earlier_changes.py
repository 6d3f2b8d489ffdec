"""One gateway, and no fault. While Ana's app is closed, Ben texts Cai, adds him to the group that he has with Ana, renames it, and
later leaves. Ana's gateway hands her his leaving first, so she throws his earlier changes away. With all apps open, Cai is then
put out of the group for good. Right: Ana and Cai are its members, under the new name. (CONTROL: Ben sends Cai no texts.)"""

from apps import app, lines, page
from groups import group, members
from listings import key_of
from rig import CONTROL, finish, until
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "cai")
know("ben", cards, "ana", "cai")
right = sorted([key_of("ana"), key_of("cai")])
app("ben", "group", "make", "street", "ana")
assert members("ana") == members("ben")
# Cai collects these before Ben leaves, which frees earlier slots of the store for that word.
for i in range(0 if CONTROL else 8):
    app("ben", "send", "--to", "cai", f"Look after Ana {i}")
app("ben", "group", "add", "street", "cai"), app("ben", "group", "rename", "street", "carers")
assert len(members("cai")) == 3 and lines("ben", "list")
app("ben", "group", "leave", "carers")
for i, who in enumerate(cards):
    page(who, i)
finish(
    until(lambda: members("ana") == members("cai") == right and group("ana")["name"] == "carers", 45),
    "Ana and Cai are in 'carers'",
    f"Ana's group is {group('ana')['name']!r} with {len(members('ana'))} member, and Cai is in it: {bool(members('cai'))}",
)
