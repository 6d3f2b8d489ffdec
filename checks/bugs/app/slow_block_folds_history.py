"""Ben asks Ana for insulin, and she makes a backup. Her phone's clock then falls a day behind, and she blocks him and unblocks him. She restores the backup
on another phone. Right: his request, which came before any block, still stands. Needs libfaketime. (CONTROL: her clock stays right.)"""

import time

from apps import PASSPHRASE, app, lines, page, send
from clocks import wrong_clock
from family import relative, relatives, said
from rig import CONTROL, finish, stop

relatives("ana", "ben")
old, _ = page("ana", 0), page("ben", 1)
assert send("ben", "ana", "Hi") and send("ana", "ben", "Hello")
app("ben", "check-in", "--supplies", "insulin", "--until", "delivered")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
time.sleep(8), stop(old)
old = page("ana", 3, env=wrong_clock("+0" if CONTROL else "-1d"))
for trust in "blocked", "accepted":
    time.sleep(3), app("ana", "trust", "ben", trust)
assert relative("ana", "ben")["need"]
time.sleep(3), stop(old)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2), time.sleep(8)
need = relative("new", "ben")["need"]
finish(
    need,
    "Family still has his request",
    f"need={said(need)!r}; she has {[(it['text'] or it['folded'], it['state']) for it in lines('new', 'list', 'ben')]}",
)
