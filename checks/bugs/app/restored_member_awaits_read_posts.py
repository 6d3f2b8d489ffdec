"""Ana makes a backup. Cai, who has not yet written to their group, then posts three times, and all are delivered. Ana restores the
backup, and Cai posts again. Her group says that three messages are still on their way, though Cai's app has them as delivered
and will never send them. Right: no gap is pending. (CONTROL: Cai also posts before the backup.)"""

from apps import PASSPHRASE, app, lines, page, send
from groups import group, members
from listings import texts
from rig import CONTROL, finish, until
from villages import know, one_gateway

_, cards = one_gateway("ana", "ben", "cai")
know("ben", cards, "ana", "cai")
page("ben", 1)
app("ben", "group", "make", "street", "ana", "cai")
assert until(lambda: members("ana") and members("cai"), 30)
if CONTROL:
    assert send("cai", "street", "Hello", "saved") and texts("ana", "street")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
assert all(send("cai", "street", f"Post {i}", "saved") for i in range(3)) and "Post 2" in texts(
    "ana", "street"
)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 3)
assert until(lambda: not group("new")["group"]["is_from_backup"], 30)
assert send("cai", "street", "Are you back?", "saved")
page("cai", 2)
assert until(lambda: "Are you back?" in texts("new", "street"), 90)


def shown():
    return [it["text"] or it["state"] for it in lines("new", "list", "street")]


finish(until(lambda: "pending" not in shown(), 20), "no pending gap", f"Ana's lines are {shown()}")
