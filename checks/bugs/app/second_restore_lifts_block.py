"""After Ana's backup, the stranger Eve writes to her and is blocked. Ana restores the backup on a borrowed laptop, and later on her new one. Eve then writes.
Right: Eve stays blocked, and what was discarded stays away. (CONTROL: Ana restores it only on the new one.)"""

import time

from apps import app, page, send
from client_rig import received
from reports_rig import PASSPHRASE, key, know, one_gateway
from rig import CONTROL, finish, until

_, cards = one_gateway("ana", "ben", "eve")
know("eve", cards, "ana"), know("ana", cards, "ben")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
assert send("eve", "ana", "Hello", "saved") and until(lambda: received("ana"), 20)
app("ana", "trust", key("eve"), "blocked"), app("ana", "list")
if not CONTROL:
    app("borrowed", "restore", "ana.backup", input=PASSPHRASE)
    app("borrowed", "list"), time.sleep(3), app("borrowed", "list")
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2), time.sleep(5), page("eve", 1)
assert send("eve", "ana", "I know where you live", "saved")
finish(
    not until(lambda: time.sleep(1) or "I know where you live" in received("new"), 100),
    "Eve stays blocked",
    f"Ana reads {received('new')}",
)
