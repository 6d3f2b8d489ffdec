"""Ben asks for insulin, and Ana makes a backup. He ends the request, which her phone gets. She restores the backup on a new
phone, his app hears of that, and he checks in again. Right: her Family no longer has the request, or still says that it may be
out of date. (CONTROL: the backup is made after he has ended it.)"""

from apps import PASSPHRASE, app, page, send
from family import relative, relatives, said
from rig import CONTROL, finish, kill, until

relatives("ana", "ben")
phone, _ = page("ana", 0), page("ben", 1)
app("ben", "check-in", "--supplies", "insulin", "--until", "delivered")
steps = [
    lambda: app("ana", "backup", "ana.backup", input=PASSPHRASE),
    lambda: app("ben", "check-in", "--replace-need", "--until", "delivered"),
]
for step in steps[::-1] if CONTROL else steps:
    step()
kill(phone)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2)
assert send("new", "ben", "I have a new phone", "delivered", 90)
app("ben", "check-in", "--until", "delivered", "--timeout-s", 90)
until(lambda: not relative("new", "ben")["need"], 20)
row = relative("new", "ben")
finish(
    not row["need"] or row["is_from_backup"],
    "Family has no request of Ben's, or says that it may be out of date",
    f"need={said(row['need'])!r}, is_from_backup={row['is_from_backup']}; "
    f"his app has {relative('ben', 'ana')['our_needs']} standing",
)
