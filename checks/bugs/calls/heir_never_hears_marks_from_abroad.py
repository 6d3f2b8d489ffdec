"""Bay's quay dies, and the cape stands in for it. Bea, whose home is the quay, works from Hill, and takes Ana's call. The operator lists Cat at the cape, and hands both the plan.
Right: Cat has the call as Bea's, or not at all. It comes to her as new, and she learns of Bea only once she takes it too. All links to the cape are up. (CONTROL: the quay lives.)"""

import time

from apps import app, lines, resident, take_plan
from counties import Wifi, appoint, run, start, treaty
from desks import queue_with_holders, stages
from regions import gateway, link, region
from rig import CONTROL, finish, kill, stop, until

WORDS = "We are on the roof"

region(gateway("quay", 0), gateway("cape", 2), link("quay", "cape"), name="bay")
region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay"), appoint("bob", "quay", "bay")
treaty("bay", "hill", "--link", "cape", "depot")
take_plan("bea", "bob", of="bay"), resident("ana", "cape", "bay")
quay = start("quay", 0, "bay")
start("cape", 2, "bay"), start("depot", 1, "hill")
Wifi("ana", 2), Wifi("bea", 1), Wifi("bob", 0)
bea, bob, _ = run("bea"), run("bob"), run("ana")
time.sleep(8), app("ana", "call", WORDS), time.sleep(3), stop(bob)
[call] = until(lambda: time.sleep(1) or lines("bea", "calls"), 150)
CONTROL or kill(quay)
time.sleep(10), app("bea", "mark", "taken", call["id"])
assert until(lambda: time.sleep(1) or stages("ana") == [("taken", ["bea"])], 30)
appoint("cat", "cape", "bay"), app("ana", "--region", "bay/region.plan", "publish")
stop(bea), take_plan("cat", "bea", of="bay"), run("bea"), Wifi("cat", 2), run("cat"), time.sleep(45)
at_first = queue_with_holders("cat")
is_right = at_first in ([], [(WORDS, "taken", ["bea"])])
if not is_right:
    app("cat", "mark", "taken", lines("cat", "calls")[0]["id"]), time.sleep(30)
finish(
    is_right,
    "Cat has the call as Bea's, or not at all",
    f"she had {at_first}; in the end she has {queue_with_holders('cat')}, and Bea {queue_with_holders('bea')}",
)
