"""A file warns the north now, and the south later. Nia, in the north, reads it. The alerter issues it again for the south.
Right: it doesn't sound again for Nia, as nothing has changed for her. (CONTROL: she doesn't issue it again.)"""

import time

from apps import lines
from commands import answer_to
from desks import attach
from listings import alerts
from office import START, at, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until
from shores import NORTH, SOUTH

two_shores()
start_shores(60)
attach("nia", 0)
due = time.time() + 15
later = f"<effective>{at((due - START) / 60 + 5)}</effective>"
blocks = placed_info("Leave now", *NORTH), placed_info("Leave by nine", *SOUTH, more=later)
assert "issue it again" in cap("one", -30, "Alert", [], *blocks).stderr
answer_to("nia", "mark_alert_read", id=until(lambda: lines("nia", "alert", "list"), 20)[0]["id"])
time.sleep(max(0, due + 2 - time.time()))
if not CONTROL:
    assert cap("one", -30, "Alert", [], *blocks).returncode == 0
    assert until(lambda: headlines("sam"), 20)
time.sleep(3)
seen = alerts("nia")
finish(("current", "here", "news") not in [it[1:] for it in seen], "no second siren", f"Nia has {seen}")
