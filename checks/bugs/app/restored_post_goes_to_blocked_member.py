"""After Ana's backup, Ben adds Eve to their group. Eve writes there, and Ana blocks her. Ana restores the backup, and her gateway gives her the roster, which says so.
She writes to the group. Right: Eve gets no copy, and stays blocked. (CONTROL: the backup is made once Eve has written, and still before the block.)"""

import time

from apps import PASSPHRASE, app, page, send
from groups import members
from listings import all_texts, key_of
from rig import CONTROL, finish, stop, until
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "eve")
know("ben", cards, "ana", "eve"), know("ana", cards, "ben"), know("eve", cards, "ben")
ana, _, _ = (page(who, i) for i, who in enumerate(cards))
app("ben", "group", "make", "street", "ana")
assert until(lambda: members("ana"), 60)
CONTROL or app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ben", "group", "add", "street", "eve")
assert until(lambda: members("eve") and len(members("ana")) == 3, 60)
assert send("eve", "street", "Where is Ana?")
CONTROL and app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ana", "trust", key_of("eve"), "blocked")
time.sleep(3), stop(ana)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 3)
assert until(lambda: time.sleep(1) or len(members("new")) == 3, 90)
assert send("new", "street", "I am at the school", "saved") and send("eve", "street", "I am coming", "saved")
until(
    lambda: time.sleep(1) or "I am at the school" in all_texts("eve") and "I am coming" in all_texts("new"),
    40,
)
finish(
    "I am at the school" not in all_texts("eve") and "I am coming" not in all_texts("new"),
    "neither reads the other",
    f"Eve reads {all_texts('eve')}, and Ana reads {all_texts('new')}",
)
