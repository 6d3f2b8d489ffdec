"""Ben asks for insulin. Ana moves to a new phone by a backup, and closes the app. With no gateway, Ben checks in with the words "We are at the school", and later presses
"I'm safe" with no words. Right: Ana gets his words, as only words replace words. (CONTROL: she keeps her phone.)"""

import time

from apps import PASSPHRASE, app, lines, page, send
from family import received, relatives, said
from nodes import start_node
from rig import CHILDREN, CONTROL, finish, stop, until

relatives("ana", "ben")
phone = page("ana", 0)
app("ben", "check-in", "--supplies", "insulin", "--until", "delivered")
stop(phone)
ana = "ana" if CONTROL else "new"
if not CONTROL:
    app("ana", "backup", "ana.backup", input=PASSPHRASE)
    app("new", "restore", "ana.backup", input=PASSPHRASE)
assert send(ana, "ben", "Where are you?", "saved")
stop(CHILDREN[0])
app("ben", "check-in", "We are at the school", "--timeout-s", 1, must=False)
start_node("quay", 0, 60)
page("ben", 1)
assert until(lambda: "Where are you?" in received("ben", "ana"), 30)
time.sleep(3), app("ben", "check-in"), time.sleep(3)
page(ana, 2)
finish(
    until(lambda: "I'm safe: We are at the school" in received(ana, "ben"), 20),
    "Ana gets 'We are at the school'",
    f"she has {received(ana, 'ben')}; Ben has {[(said(it), it['state']) for it in lines('ben', 'list', 'ana')]}",
)
