"""Bea, a dispatcher of Bay, works from Hill, and the border is up. The operator lists Cat as well, and publishes that. Ana calls, and Cat takes the call.
Right: Bea has it as Cat's, or not at all. It comes to her as new, and if she takes it she is never told of Cat. (CONTROL: Bea has been handed the plan that lists Cat.)"""

import time

from apps import app, lines, take_plan
from commands import status
from counties import Wifi, appoint, run, start
from desks import queue_with_holders
from evacuation import BAY, HILL, WORDS, found_counties
from rig import CONTROL, finish, until

found_counties("bea"), start("quay", BAY, "bay")
Wifi("ana", BAY), Wifi("bea", HILL), run("ana"), run("bea")
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
appoint("cat", "quay", "bay"), app("ana", "--region", "bay/region.plan", "publish")
take_plan("cat", *["bea"] * CONTROL, of="bay"), Wifi("cat", BAY), run("cat"), time.sleep(10)
app("ana", "call", WORDS)
app("cat", "mark", "taken", lines("cat", "calls")[0]["id"]), time.sleep(30)
at_first = queue_with_holders("bea")
is_right = at_first in ([], [(WORDS, "taken", ["cat"])])
if not is_right:
    app("bea", "mark", "taken", lines("bea", "calls")[0]["id"]), time.sleep(30)
finish(
    is_right,
    "Bea has the call as Cat's, or not at all",
    f"she had {at_first}; in the end she has {queue_with_holders('bea')}, and Cat {queue_with_holders('cat')}; plans: {[status(it)['plan'] for it in ('bea', 'cat')]}",
)
