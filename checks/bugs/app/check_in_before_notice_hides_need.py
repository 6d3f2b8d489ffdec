"""Ana makes a backup. Ben then asks for insulin, which her phone gets, and closes his app. She restores the backup on a new
phone. Ben checks in as safe, without ending his request, before his app has read that she was restored.
Right: her Family has his need, or still says that it may be out of date.
(CONTROL: his app collects its mail before he checks in.)"""

import time

from apps import app, page
from leads_rig import PASSPHRASE, relative, relatives, said
from rig import CONTROL, finish, kill, until

relatives("ana", "ben")
phone = page("ana", 0)
app("ben", "check-in", "--until", "delivered")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ben", "check-in", "--supplies", "insulin", "--until", "delivered")
kill(phone)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2)
time.sleep(5)
if CONTROL:
    app("ben", "list")
app("ben", "check-in")
page("ben", 1)
assert until(lambda: relative("ben", "ana")["our_check_in"]["state"] == "delivered", 90)
until(lambda: relative("new", "ben")["need"], 30)
row, his = relative("new", "ben"), relative("ben", "ana")["our_need"]
finish(
    row["need"] or row["is_from_backup"],
    "Family has Ben's need, or says that it may be out of date",
    f"is_safe={row['is_safe']}, is_from_backup={row['is_from_backup']}, need={said(row['need'])!r}; "
    f"his app has {said(his)!r} as {his['state']}",
)
