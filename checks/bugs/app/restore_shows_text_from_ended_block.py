"""Ana makes a backup, blocks Ben, has his text discarded, and unblocks him. She then restores the backup at the same gateway.
Right: the text from the block stays away. (CONTROL: she keeps her phone.)"""

import time

from apps import PASSPHRASE, app, lines, page, send
from family import relatives
from rig import CONTROL, finish, stop

relatives("ana", "ben")
phone, _ = page("ana", 0), page("ben", 1)
assert send("ben", "ana", "Hi") and send("ana", "ben", "Hello")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ana", "trust", "ben", "blocked"), time.sleep(2)
assert send("ben", "ana", "I know where you are", "saved")
time.sleep(3), app("ana", "trust", "ben", "accepted"), time.sleep(3)
ana = "ana" if CONTROL else "new"
if not CONTROL:
    stop(phone)
    app("new", "restore", "ana.backup", input=PASSPHRASE)
    page("new", 2)
assert send(ana, "ben", "Are you there?")
time.sleep(15)
shown = [it for it in lines(ana, "list", "ben") if it["text"] == "I know where you are"]
finish(
    not shown,
    "the text from the block never comes back",
    f"she has {[(it['text'], it['folded'], it['may_be_from_block']) for it in shown]}",
)
