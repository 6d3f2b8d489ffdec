"""Ben checks in as safe, and Ana makes a backup. He then asks for insulin, which her phone gets. She loses the phone, restores the backup on another, and they
exchange texts. Her Family screen must then show his need, or say that what it shows is from a backup, or else not call him safe.
In the control the backup is made after his request."""

import re
import time

from apps import PASSPHRASE, app, page, send
from browser import Browser
from family import family_screen, relative, relatives, said
from rig import CONTROL, finish, kill, until

relatives("ana", "ben")
phone, _ = page("ana", 0), page("ben", 1)
app("ben", "check-in", "--until", "delivered")
if not CONTROL:
    app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ben", "check-in", "--supplies", "insulin", "--until", "delivered")
if CONTROL:
    app("ana", "backup", "ana.backup", input=PASSPHRASE)
kill(phone)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2)
assert send("new", "ben", "I have a new phone", "delivered", 90) and send(
    "ben", "ana", "Good", "delivered", 90
)
until(lambda: time.sleep(1) or relative("new", "ben")["need"], 70)
words, row, his = family_screen(Browser("new")), relative("new", "ben"), relative("ben", "ana")["our_need"]
finish(
    "insulin" in words or "I’m safe" not in words or re.search("backup|restor|out of date", words, re.I),
    "Family shows Ben's need, or warns that its word is from a backup",
    f"it says {words!r}; `family` has check_in={said(row['check_in'])!r} and need={said(row['need'])!r}; his app has {said(his)!r} as {his['state']}",
)
