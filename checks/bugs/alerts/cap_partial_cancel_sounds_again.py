"""Nia, in the north, has read a flood warning for both shores. The office cancels it for the south. Right: nothing is new for her.
Her page sounds the siren again, for the same words, as an "Updated alert". (CONTROL: there is no cancellation.)"""

import time

from apps import lines
from commands import answer_to
from desks import attach
from listings import alerts
from office import start_shores, two_shores
from rig import CONTROL, finish, until
from shores import BOTH, SOUTH, issue

two_shores()
start_shores(60)
attach("nia", 0)
issue("desk", "one", "Alert", [], ("Flood warning", BOTH))
answer_to("nia", "mark_alert_read", id=until(lambda: lines("nia", "alert", "list"), 20)[0]["id"])
if not CONTROL:
    issue("desk", "two", "Cancel", ["one"], ("Over in the south", SOUTH))
time.sleep(3)
seen = alerts("nia")
finish(
    [it[1:] for it in seen] == [("current", "here", "silent")], "the warning stays read", f"Nia has {seen}"
)
