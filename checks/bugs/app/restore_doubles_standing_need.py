"""Ben asks for insulin, and Ana makes a backup that has his request. She restores it on a new phone, and he checks in.
Right: one request stands in her Family, and in his. (CONTROL: she keeps her phone.)"""

from apps import PASSPHRASE, app, page, send
from family import relative, relatives
from rig import CONTROL, finish, kill

relatives("ana", "ben")
phone, _, ana = page("ana", 0), page("ben", 1), "ana" if CONTROL else "new"
app("ben", "check-in", "--supplies", "10 vials of insulin", "--until", "delivered")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
if not CONTROL:
    kill(phone)
    app("new", "restore", "ana.backup", input=PASSPHRASE)
    page("new", 2)
assert send(ana, "ben", "How are you?", "delivered", 90)
app("ben", "check-in", "--until", "delivered", "--timeout-s", 90)
hers = [it["text"] for it in relative(ana, "ben")["needs"]]
his = [it["text"] for it in relative("ben", "ana")["our_needs"]]
finish(len(hers) == len(his) == 1, "one request stands at each end", f"she has {hers}, and he has {his}")
