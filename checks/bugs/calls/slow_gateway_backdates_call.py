"""A power cut has left the hall's clock a day slow, and every other clock is right. Ben calls Tom's desk at the hill. Later Ana, whose
app is new, calls at the hall, and Maria puts her call back, so it goes on to Tom. He must list the two in order of writing, with
today's date. (CONTROL: the hall's clock is right.)"""

import time

from apart import at, counts, open_at, site, start
from apps import app, lines, resident
from clocks import wrong_clock
from desks import appoint_desks
from regions import link, region
from rig import CONTROL, finish, until

region(site("hall", 0), site("hill", 1), link("hall", "hill"))
appoint_desks({"maria": "hall", "tom": "hill"})
resident("ana", "hall"), resident("ben", "hill")
start("hall", 0, env=wrong_clock("+0" if CONTROL else "-1d")), start("hill", 1)
assert until(lambda: counts(0).get("reachable_nodes") == 2, 60)
open_at(0, "maria"), open_at(1, "tom")
at(1, "ben", "call", "First")
time.sleep(3)
at(0, "ana", "call", "Second")
for mark in "taken", "new":
    app("maria", "mark", mark, lines("maria", "calls")[0]["id"])
assert until(lambda: len(lines("tom", "calls")) == 2, 150)
read = [
    (it["text"], round((time.time() - it["written_at_ms"] / 1000) / 3600)) for it in lines("tom", "calls")
]
finish(read == [("First", 0), ("Second", 0)], "First and Second, each 0 hours old", read)
