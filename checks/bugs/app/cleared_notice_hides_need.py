"""Ana makes a backup, and Ben then asks for insulin. She restores the backup on a new phone, and writes to him. He clears their
conversation, which ends no request, and checks in. Right: her Family has his need, or still says that it may be out of date.
(CONTROL: he clears nothing.)"""

import time

from apps import app, page, send
from leads_rig import PASSPHRASE, press, relative, relatives, said
from rig import CONTROL, finish, kill, until

relatives("ana", "ben")
phone, _ = page("ana", 0), page("ben", 1)
app("ben", "check-in", "--until", "delivered")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ben", "check-in", "--supplies", "insulin", "--until", "delivered")
kill(phone)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2)
assert send("new", "ben", "I have a new phone", "delivered", 90)
time.sleep(3)
if not CONTROL:
    assert "answer" in press("ben", "clear", contact="ana", revision=None)
app("ben", "check-in", "--until", "delivered", "--timeout-s", 90)
until(lambda: relative("new", "ben")["need"], 20)
row, his = relative("new", "ben"), relative("ben", "ana")["our_need"]
finish(
    row["need"] or row["is_from_backup"],
    "Family has Ben's need, or says that it may be out of date",
    f"is_safe={row['is_safe']}, is_from_backup={row['is_from_backup']}, need={said(row['need'])!r}; "
    f"his app has {said(his)!r} standing",
)
