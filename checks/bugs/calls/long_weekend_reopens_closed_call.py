"""Dev's shift ends just after Ana's call has come. His colleague Maria takes and closes it. Four days later Dev and Pat start their apps again, and Dev
doesn't touch his page. Right: the closed call does not come as new to Pat at the next desk. Needs libfaketime. (CONTROL: two days pass.)"""

import time

from apps import app, lines, page, resident
from clocks import wrong_clock
from desks import appoint_desks
from nodes import node_status
from regions import gateway, link, region
from rig import CONTROL, finish, kill, spawn, stop, until

CLOCK = wrong_clock("+0")
DESKS = {"maria": "hall", "dev": "hall", "pat": "hill"}


def start(who):
    open(who + ".log", "w").close()
    child = page(who, [*DESKS, "ana"].index(who), env=CLOCK)
    assert until(lambda: lines(who, "status")[0]["gateway"], 60)
    return child


def queue(who):
    return [(it["call"]["stage"], it["call"]["by"]) for it in lines(who, "calls")]


region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
appoint_desks(DESKS)
resident("ana", "hall")
for name in ("hall", "hill"):
    spawn(name, "node", f"cove/nodes/{name}/node.toml", env={**CLOCK, "FAKETIME_DONT_FAKE_MONOTONIC": "0"})
assert until(lambda: node_status(0) and node_status(1), 60)
apps = {who: start(who) for who in [*DESKS, "ana"]}
time.sleep(5)
app("ana", "call", "A tree is on the roof")
assert until(lambda: queue("dev") and queue("maria"), 30)
stop(apps["dev"])
[call] = lines("maria", "calls")
app("maria", "mark", "taken", call["id"])
time.sleep(1)
app("maria", "mark", "closed", call["id"])
time.sleep(8)
assert not queue("pat")
for child in apps.values():
    kill(child)

wrong_clock("+2d" if CONTROL else "+4d")
time.sleep(10)
start("pat"), start("dev")
has_come = until(lambda: queue("pat"), 100)
finish(not has_come, "Pat has no open call", f"Pat has {queue('pat')}, and Dev {queue('dev')}")
