"""Bea, who works from Hill, closes Ana's call, and her work ends. The operator lists Cat in her place. Then Bob starts his shift in Bay.
Right: he has no open call. (CONTROL: Bea works in Bay.)"""

import time

from apps import app, lines, resident, take_plan
from counties import operator, run
from desks import queue, stages
from evacuation import call_bea
from rig import finish, harbor, stop, until

bea, [call] = call_bea()
app("bea", "mark", "closed", call["id"])
assert until(lambda: time.sleep(1) or stages("ana")[0][0] == "closed", 30)
time.sleep(3), stop(bea)
harbor("region", "desk", "bay.toml", "bea", resident("cat", "quay", "bay")), operator("bay", "sign")
app("ana", "--region", "bay/region.plan", "publish"), take_plan("bob", of="bay"), time.sleep(3)
run("bob"), time.sleep(25)
finish(
    not lines("bob", "calls"), "Bob has no open call", f"he has {queue('bob')}, and Ana sees {stages('ana')}"
)
