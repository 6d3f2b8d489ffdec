"""Maria's desk shows Ana's call, and Ana closes her app at the farm. Maria's laptop dies, so her gateway sends the call on to Tom at the hill. The hill then loses power,
with his laptop. The farm never restarts, and Pat's desk is staffed. Right: Pat gets the call. (Control: the hall loses power too.)"""

import os
import time

from apps import app, resident
from desks import appoint_desks, attach, queue
from nodes import node, node_counts
from regions import gateway, link, region
from rig import CONTROL, finish, until

NAMES = ["farm", "hall", "hill", "quay"]
DESKS = {"maria": "hall", "tom": "hill", "pat": "quay"}


def kill(*children):
    for each in children:
        each.kill(), each.wait()


region(*[gateway(name, i) for i, name in enumerate(NAMES)], *[link(name, "farm") for name in NAMES[1:]])
appoint_desks(DESKS)
resident("ana", "farm")
_, hall, hill, _ = map(node, NAMES)
assert until(lambda: all(node_counts(i).get("reachable_nodes") == 4 for i in range(4)), 60)
maria, tom, _, ana = (attach(name, i) for i, name in enumerate([*DESKS, "ana"]))
time.sleep(5)
app("ana", "call", "The water is in the house")
time.sleep(3)
assert queue("maria")
kill(ana, maria)
assert until(lambda: time.sleep(2) or queue("tom"), 120)
time.sleep(3)
assert not queue("pat")
kill(hill, tom, *([hall] if CONTROL else []))
until(lambda: time.sleep(2) or queue("pat"), int(os.environ.get("WAIT", 190)))
finish(bool(queue("pat")), "Pat has the call", f"Pat has {queue('pat')}")
