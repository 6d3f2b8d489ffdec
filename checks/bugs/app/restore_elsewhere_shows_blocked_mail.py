"""Ana makes a backup, and later blocks Ben. Her phone is lost, and he writes to her. She restores the backup at another gateway, which has a link to her home.
Right: the block holds, so she doesn't see his text and he doesn't get "delivered". (CONTROL: she restores at home.)"""

import time

import isolated  # noqa: F401
from apart import leave_wifi, open_at, site, start
from apps import PASSPHRASE, app, friends, lines, send
from family import received
from nodes import await_routes
from regions import link, region
from rig import CONTROL, finish, kill, until

region(site("quay", 0), site("hill", 1), link("quay", "hill"))
start("quay", 0), start("hill", 1), await_routes(2)
friends("quay", "quay")
phone, _ = open_at(0, "ana"), open_at(0, "ben")
assert send("ben", "ana", "Hi") and send("ana", "ben", "Hello")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ana", "trust", "ben", "blocked")
time.sleep(3), kill(phone), time.sleep(3)
assert send("ben", "ana", "I know where you are", "saved")
app("new", "restore", "ana.backup", input=PASSPHRASE)
if not CONTROL:
    leave_wifi(0)
open_at(0 if CONTROL else 1, "new")
until(lambda: lines("new", "list")[0]["trust"] == "blocked", 30), time.sleep(5)
finish(
    "I know where you are" not in received("new", "ben"),
    "nothing from the block is shown",
    f"he is {lines('new', 'list')[0]['trust']}, and she has {received('new', 'ben')}; "
    f"he has {[(it['text'], it['state']) for it in lines('ben', 'list', 'ana')]}",
)
