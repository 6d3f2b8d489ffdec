"""Ana makes a backup. Ben then asks for insulin, which her phone gets, and closes his app. She restores the backup on a new
phone. Ben checks in as safe, without ending his request, before his app has read that she was restored.
Right: her Family has his need, or still says that it may be out of date.
(CONTROL: his app collects its mail before he checks in.)"""

import time

from apps import app, page
from family import finish_with_need_or_doubt, relative, relatives, restore_before_his_need
from rig import CONTROL, until

relatives("ana", "ben")
phone = page("ana", 0)
restore_before_his_need(phone)
time.sleep(5)
if CONTROL:
    app("ben", "list")
app("ben", "check-in")
page("ben", 1)
assert until(lambda: relative("ben", "ana")["our_check_in"]["state"] == "delivered", 90)
until(lambda: relative("new", "ben")["need"], 30)
finish_with_need_or_doubt()
