"""A power cut has left the hall's clock a day slow, and every other clock is right. Ana, whose app is new, writes six words of one
call there. Maria is not yet at the hall's desk, so Tom has the call at the hill. She arrives, and he puts it back. She must read
the words in order. (CONTROL: the hall's clock is right.)"""

import time

from apart import counts, open_at, site, start
from apps import app, lines, resident
from clocks import wrong_clock
from desks import appoint_desks
from regions import link, region
from rig import CONTROL, finish, until

WORDS = [f"The water is at step {step}" for step in range(1, 7)]
region(site("hall", 0), site("hill", 1), link("hall", "hill"))
appoint_desks({"maria": "hall", "tom": "hill"})
resident("ana", "hall")
start("hall", 0, env=wrong_clock("+0" if CONTROL else "-1d")), start("hill", 1)
assert until(lambda: counts(0).get("reachable_nodes") == 2, 60)
open_at(1, "tom"), open_at(0, "ana")
for words in WORDS:
    app("ana", "call", words)
    time.sleep(3)
assert [it["text"] for it in lines("tom", "calls")] == WORDS
ids = [it["id"] for it in lines("tom", "calls")]
app("tom", "mark", "taken", *ids)
open_at(0, "maria")
app("tom", "mark", "new", *ids)
assert until(lambda: len(lines("maria", "calls")) == len(WORDS), 150)
steps = [it["text"][-1] for it in lines("maria", "calls")]
finish(steps == sorted(steps), "she reads steps 1 to 6 in order", steps)
