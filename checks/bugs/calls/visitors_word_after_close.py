"""Maria and Dev are one desk, and Dev works at the hill. Ana's call waits there for him when the hill loses power, and Maria closes it. The hall then
goes down as the hill comes back, and Dev sees the call for a moment. Both gateways are up again before Maria ends her shift. Right: the closed call is
not new at Tom's desk. (Control: Dev doesn't look.)"""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
DESKS = {"maria": "hall", "dev": "hall", "tom": "hill"}
appoint_desks(DESKS)
resident("ana", "hall")
hill = start_node("hill", 1, within_s=60)
stop(attach("dev", 0))
hall = node("hall")
assert until(lambda: (status := node_status(0)) and status["node"]["reachable_nodes"] == 2, 60)
maria, ana = attach("maria", 1), attach("ana", 2)
time.sleep(5)
app("ana", "call", "The water is in the house")
assert until(lambda: queue("maria"), 30)
time.sleep(3)
stop(hill)
app("maria", "mark", "closed", lines("maria", "calls")[0]["id"])
time.sleep(3)
stop(maria), stop(ana), stop(hall), node("hill")
assert until(lambda: node_status(1), 60)
if not CONTROL:
    dev = attach("dev", 3)
    assert until(lambda: queue("dev"), 30)
    time.sleep(6)
    stop(dev)
node("hall")
assert until(lambda: (status := node_status(0)) and status["node"]["reachable_nodes"] == 2, 60)
maria = attach("maria", 4)
time.sleep(12)
stop(maria), attach("tom", 5)
until(lambda: time.sleep(2) or queue("tom"), 75)
time.sleep(5)
finish(
    all(stage == "closed" for _, stage in queue("tom")),
    "the closed call is new nowhere",
    f"Tom has {queue('tom')}",
)
