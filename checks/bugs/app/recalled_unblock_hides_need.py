"""Ana's backup is from a day on which her brother Ben was blocked. She has unblocked him since. Her phone is lost, and he then asks her for insulin. She restores
the backup, and her app recalls the unblock. Right: Family shows his request, which he wrote after the block. (CONTROL: the backup is made after the unblock.)"""

import time

from apps import PASSPHRASE, app, lines, page, send
from family import relative, relatives, said
from rig import CONTROL, finish, kill, until

relatives("ana", "ben")
phone, _ = page("ana", 0), page("ben", 1)
assert send("ben", "ana", "Hi") and send("ana", "ben", "Hello")
app("ana", "trust", "ben", "blocked")
steps = [
    lambda: app("ana", "backup", "ana.backup", input=PASSPHRASE),
    lambda: app("ana", "trust", "ben", "accepted"),
]
for step in steps[::-1] if CONTROL else steps:
    step()
time.sleep(3), kill(phone), time.sleep(30)
app("ben", "check-in", "--supplies", "insulin"), time.sleep(5)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2)
assert until(lambda: lines("new", "family"), 30)
finish(
    until(lambda: said(relative("new", "ben")["need"]) == "I need supplies: insulin", 15),
    "Family shows Ben's request",
    f"need={said(relative('new', 'ben')['need'])}; she has {[it['state'] for it in lines('new', 'list', 'ben')]}; "
    f"he has {[(it['text'], it['state']) for it in lines('ben', 'list', 'ana')]}",
)
