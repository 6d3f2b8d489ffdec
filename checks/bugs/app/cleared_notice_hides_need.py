"""Ana makes a backup, and Ben then asks for insulin. She restores the backup on a new phone, and writes to him. He clears their
conversation, which ends no request, and checks in. Right: her Family has his need, or still says that it may be out of date.
(CONTROL: he clears nothing.)"""

import time

from apps import app, page, send
from commands import press
from family import finish_with_need_or_doubt, relative, relatives, restore_before_his_need
from rig import CONTROL, until

relatives("ana", "ben")
phone, _ = page("ana", 0), page("ben", 1)
restore_before_his_need(phone)
assert send("new", "ben", "I have a new phone", "delivered", 90)
time.sleep(3)
if not CONTROL:
    assert "answer" in press("ben", "clear", contact="ana", revision=None)
app("ben", "check-in", "--until", "delivered", "--timeout-s", 90)
until(lambda: relative("new", "ben")["need"], 20)
finish_with_need_or_doubt()
