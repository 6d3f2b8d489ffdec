"""After Ana's backup, the stranger Eve writes to her and is blocked. Ana restores the backup on a borrowed laptop, and later on her new one. Eve then writes.
Right: Eve stays blocked, and what was discarded stays away. (CONTROL: Ana restores it only on the new one.)"""

import time

from apps import PASSPHRASE, app, page, send
from listings import all_texts, key_of
from rig import CONTROL, finish, until
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "eve")
know("eve", cards, "ana"), know("ana", cards, "ben")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
assert send("eve", "ana", "Hello", "saved") and until(lambda: all_texts("ana"), 20)
app("ana", "trust", key_of("eve"), "blocked"), app("ana", "list")
if not CONTROL:
    app("borrowed", "restore", "ana.backup", input=PASSPHRASE)
    app("borrowed", "list"), time.sleep(3), app("borrowed", "list")
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2), time.sleep(5), page("eve", 1)
assert send("eve", "ana", "I know where you live", "saved")
finish(
    not until(lambda: time.sleep(1) or "I know where you live" in all_texts("new"), 100),
    "Eve stays blocked",
    f"Ana reads {all_texts('new')}",
)
