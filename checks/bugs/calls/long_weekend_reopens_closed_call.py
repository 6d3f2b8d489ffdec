"""Dev's shift ends just after Ana's call has come. His colleague Maria takes and closes it. Four days later Dev and Pat start their apps again, and Dev
doesn't touch his page. Right: the closed call does not come as new to Pat at the next desk. Needs libfaketime. (CONTROL: two days pass.)"""

import os
import time

from rig import (
    app,
    finish,
    gateway,
    harbor,
    lines,
    link,
    node_status,
    page,
    region,
    resident,
    spawn,
    until,
    wrong_clock,
)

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
for name, home in DESKS.items():
    harbor("region", "desk", "cove.toml", name, resident(name, home))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
for name in DESKS:
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "hall")
for name in ("hall", "hill"):
    spawn(name, "node", f"cove/nodes/{name}/node.toml", env={**CLOCK, "FAKETIME_DONT_FAKE_MONOTONIC": "0"})
assert until(lambda: node_status(0) and node_status(1), 60)
apps = {who: start(who) for who in [*DESKS, "ana"]}
time.sleep(5)
app("ana", "call", "A tree is on the roof")
assert until(lambda: queue("dev") and queue("maria"), 30)
apps["dev"].terminate(), apps["dev"].wait()
[call] = lines("maria", "calls")
app("maria", "mark", "taken", call["id"])
time.sleep(1)
app("maria", "mark", "closed", call["id"])
time.sleep(8)
assert not queue("pat")
for child in apps.values():
    child.kill(), child.wait()

wrong_clock("+2d" if os.environ.get("CONTROL") else "+4d")
time.sleep(10)
start("pat"), start("dev")
has_come = until(lambda: queue("pat"), 100)
finish(not has_come, "Pat has no open call", f"Pat has {queue('pat')}, and Dev {queue('dev')}")
