"""After her backup Ana blocks Ben, and unblocks him. Her phone is lost and Quay goes dark. She restores at Hill, where Ben asks her for insulin, and
Family shows that. Quay comes back. Right: his request still stands, as he wrote it after the block. (CONTROL: she never blocked him.)"""

import time

import isolated  # noqa: F401
from apart import leave_wifi, open_at, site, start
from apps import PASSPHRASE, app, friends, lines, send
from family import relative, said
from nodes import await_routes
from regions import link, region
from rig import CONTROL, finish, kill, stop, until

region(site("quay", 0), site("hill", 1), link("quay", "hill"))
quay = start("quay", 0)
friends("quay", "quay")
app("ana", "family", "add", "ben"), app("ben", "family", "add", "ana")
phones = open_at(0, "ana"), open_at(0, "ben")
assert send("ben", "ana", "Hi") and send("ana", "ben", "Hello")
time.sleep(3)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
for trust in [] if CONTROL else ["blocked", "accepted"]:
    app("ana", "trust", "ben", trust), time.sleep(2)
kill(*phones), stop(quay), leave_wifi(0)
start("hill", 1), time.sleep(10)
app("new", "restore", "ana.backup", input=PASSPHRASE)
open_at(1, "new"), open_at(1, "ben")
assert send("ben", "ana", "We are at the school", "delivered", 60)
app("ben", "check-in", "--supplies", "insulin", "--until", "delivered")
assert until(lambda: relative("new", "ben")["need"], 20)
start("quay", 0), await_routes(2)
until(lambda: not relative("new", "ben")["need"], 45), time.sleep(3)
need = relative("new", "ben")["need"]
finish(
    need,
    "Family still has his request",
    f"need={said(need)!r}; he is {lines('new', 'list')[0]['trust']}, and she has "
    f"{[(it['text'] or it['folded'], it['state']) for it in lines('new', 'list', 'ben')]}",
)
