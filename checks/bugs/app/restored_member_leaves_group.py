"""After Ana's backup, Eve makes a group with her and Ben. Ana blocks Eve, and stays in the group. She restores the backup, and Ben writes to the group.
Right: she is still a member. Her app leaves the group in her name, and Ben's later posts never reach her. (CONTROL: she blocks nobody.)"""

import time

from apps import PASSPHRASE, app, page, send
from groups import members
from listings import all_texts
from rig import CONTROL, finish, stop, until
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "eve")
know("eve", cards, "ana", "ben"), know("ana", cards, "ben", "eve"), know("ben", cards, "ana", "eve")
ana, _, _ = (page(who, i) for i, who in enumerate(cards))
app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("eve", "group", "make", "street", "ana", "ben")
assert until(lambda: members("ana") and members("ben"), 60)
assert send("ana", "street", "Hello")
CONTROL or app("ana", "trust", "eve", "blocked")
assert send("ben", "street", "Who has a pump?")
time.sleep(3), stop(ana)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 3), time.sleep(10)
assert send("ben", "street", "The water is rising", "saved")
until(lambda: time.sleep(1) or members("new") or len(members("ben")) < 3, 90), time.sleep(10)
assert send("ben", "street", "The bus leaves at six", "saved")
finish(
    until(lambda: time.sleep(1) or "The bus leaves at six" in all_texts("new"), 20),
    "Ana is still a member, and reads Ben's post",
    f"she is a member: {bool(members('new'))}, and reads {all_texts('new')}; Ben lists {len(members('ben'))}",
)
