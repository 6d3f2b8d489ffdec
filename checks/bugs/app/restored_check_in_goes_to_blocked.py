"""Eve is in Ana's family. After her backup, Ana blocks her. She restores the backup at the same gateway, which has her roster, and at once checks in.
Right: Eve gets nothing. (CONTROL: Ana runs `list` first.)"""

import time

from apps import PASSPHRASE, app, lines, page, send
from listings import texts
from rig import CONTROL, finish, until
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "eve")
know("ana", cards, "ben", "eve"), know("ben", cards, "ana"), know("eve", cards, "ana")
page("ben", 1), page("eve", 2)
app("ana", "family", "add", "ben", "eve")
assert send("ana", "ben", "Hello") and send("ana", "eve", "Hello")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ana", "trust", "eve", "blocked"), app("ana", "list")
app("new", "restore", "ana.backup", input=PASSPHRASE)
CONTROL and app("new", "list")
app("new", "check-in", "I am at the school", must=False)
page("new", 3)
assert until(lambda: "I am at the school" in texts("ben", "ana"), 30)
time.sleep(5)
finish(
    "I am at the school" not in texts("eve", "ana"),
    "Eve gets no check-in",
    f"she reads {texts('eve', 'ana')}, and Ana's app has {[(it['name'], it['trust']) for it in lines('new', 'list')]}",
)
