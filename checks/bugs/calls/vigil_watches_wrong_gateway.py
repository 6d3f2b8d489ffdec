"""Maria lives at the hall and is working at the hill. Her desk shows Ana's call, and Ana closes her app at the farm. The hill then loses power, with Maria's laptop.
The farm never restarts, and Pat's desk is staffed. Right: the farm sends the call on within about 140 s. (Control: Maria works at the hall, and that loses power.)"""

import os
import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import node, node_counts
from regions import gateway, link, region
from rig import CONTROL, finish, kill, stop, until

NAMES = ["farm", "hall", "hill", "quay"]
DESKS = {"maria": "hall", "pat": "quay"}
PLACE = "hall" if CONTROL else "hill"
region(*[gateway(name, i) for i, name in enumerate(NAMES)], *[link(name, "farm") for name in NAMES[1:]])
appoint_desks(DESKS)
resident("ana", "farm")
place, maria = node(PLACE), attach("maria", 0)
for name in set(NAMES) - {PLACE}:
    node(name)
assert until(lambda: all(node_counts(i).get("reachable_nodes") == 4 for i in range(4)), 60)
attach("pat", 1)
ana = attach("ana", 2)
time.sleep(5)
app("ana", "call", "The water is in the house")
time.sleep(3)
stop(ana)
assert queue("maria") and not queue("pat") and lines("maria", "status")[0]["gateway"] == PLACE
for each in place, maria:
    kill(each)
until(lambda: time.sleep(2) or queue("pat"), int(os.environ.get("WAIT", 190)))
finish(bool(queue("pat")), "Pat has the call", f"Pat has {queue('pat')}")
