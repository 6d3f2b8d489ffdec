"""Ben asks Ana for insulin, and later clears their conversation on his phone. Ana moves to a new phone by a backup, which has his request. He presses "I'm safe",
and ends no request. Right: her Family still says that he needs insulin. (CONTROL: he doesn't clear the conversation.)"""

import time

from apps import PASSPHRASE, app, page, send
from commands import press
from family import relative, relatives, said
from rig import CONTROL, finish, stop

relatives("ana", "ben")
phone, _ = page("ana", 0), page("ben", 1)
app("ben", "check-in", "--supplies", "insulin", "--until", "delivered")
if not CONTROL:
    assert "answer" in press("ben", "clear", contact="ana", revision=None)
stop(phone)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2)
assert send("new", "ben", "I have a new phone", "delivered", 60)
before = [said(it) for it in relative("new", "ben")["needs"]]
app("ben", "check-in", "--until", "delivered"), time.sleep(3)
after = [said(it) for it in relative("new", "ben")["needs"]]
finish(
    "I need supplies: insulin" in after,
    "his request for insulin stands",
    f"Family had {before}, and now has {after}",
)
