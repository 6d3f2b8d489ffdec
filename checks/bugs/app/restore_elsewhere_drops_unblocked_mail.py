"""Ana's backup is from a day on which Ben was blocked. She has unblocked him since. Her phone is lost, and he sends her a text and an emergency. She restores
the backup at another gateway, which has a link to her home. Right: she gets his emergency, as he was blocked neither when he wrote it nor now.
(CONTROL: she restores at home.)"""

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
app("ana", "trust", "ben", "blocked")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ana", "trust", "ben", "accepted")
time.sleep(3), kill(phone), time.sleep(3)
assert send("ben", "ana", "Where are you?", "saved")
assert send("ben", "ana", "We are on the roof", "saved", 20, "--emergency")
app("new", "restore", "ana.backup", input=PASSPHRASE)
if not CONTROL:
    leave_wifi(0)
open_at(0 if CONTROL else 1, "new")
assert until(lambda: lines("new", "list")[0]["trust"] == "accepted", 30)
assert send("ben", "ana", "Did you get that?", "delivered", 30)
finish(
    until(lambda: "We are on the roof" in received("new", "ben"), 40),
    "Ana gets his emergency",
    f"she has {[(it['text'], it['state']) for it in lines('new', 'list', 'ben')]}; "
    f"he has {[(it['text'], it['state']) for it in lines('ben', 'list', 'ana')]}",
)
