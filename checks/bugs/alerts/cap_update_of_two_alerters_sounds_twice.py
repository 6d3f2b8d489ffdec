"""The link between two shores is cut, and the alerter on each opens the same update. Nia and Sam read it. The link comes back.
Right: nothing is new for either. One of them gets the siren again, for the same file's words. (CONTROL: the link stays up.)"""

import time

from apps import lines
from commands import answer_to
from desks import attach
from listings import alerts
from office import headlines
from rig import CONTROL, finish, until
from shores import BOTH, issue, start_apart

READERS = ("nia", "sam")
set_link = start_apart()
attach("nia", 0), attach("sam", 1)
issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
assert until(lambda: alerts("night"), 30)
if not CONTROL:
    set_link(False), time.sleep(3)
for who in ("desk", "night"):
    issue(who, "two", "Update", ["one"], ("Leave now", BOTH))
for who in READERS:
    assert until(lambda who=who: headlines(who) == ["Leave now"], 20)
    answer_to(who, "mark_alert_read", id=lines(who, "alert", "list")[0]["id"])
set_link(True)
again = until(lambda: [(who, it) for who in READERS for it in alerts(who) if it[3] == "news"], 30)
finish(not again, "the update is shown once", f"new again: {again}")
