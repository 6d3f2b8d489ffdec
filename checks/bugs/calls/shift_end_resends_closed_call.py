"""Dev ends his shift with Ctrl-C while a call is untaken and the gateways are restarting. His colleague Maria then takes the call, closes it and leaves.
When Dev next starts his app, it sends the call again before it reads her marks, and the next desk has it as new.
Right: a closed call is new nowhere. (Control: the gateways stay up.)"""

import json
import os
import time

from desks import queue_with_holders
from rig import (
    app,
    finish,
    gateway,
    harbor,
    lines,
    link,
    node,
    node_status,
    page,
    region,
    resident,
    spawn,
    until,
)

CONTROL = os.environ.get("CONTROL")


def stop(child):
    child.terminate(), child.wait()


def said(who):
    return [line for talk in lines(who, "list") for line in lines(who, "list", talk["key"])]


def stages(who):
    return [(line["call"]["stage"], line["call"]["by"]) for line in said(who) if line["call"]]


def start(*desks):
    region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
    for name, home in desks:
        harbor("region", "desk", "cove.toml", name, resident(name, home))
    time.sleep(1.1)
    harbor("region", "sign", "cove.toml", "cove")
    for name, _ in desks:
        app(name, "--region", "cove/region.plan", "card")
    resident("ana", "hall")
    nodes = [node("hall"), node("hill")]
    assert until(lambda: node_status(0) and node_status(1), 60)
    return nodes


nodes = start(("maria", "hall"), ("dev", "hall"), ("tom", "hill"))
maria, dev, _, _ = page("maria", 0), page("dev", 1), page("tom", 2), page("ana", 3)
time.sleep(4)
app("ana", "call", "The water is in the house")
assert until(lambda: queue_with_holders("maria") and queue_with_holders("dev"), 30)
time.sleep(2)
if CONTROL:
    stop(dev)
else:
    [stop(it) for it in nodes], stop(dev), node("hall"), node("hill"), time.sleep(6)
call = lines("maria", "calls")[0]["id"]
app("maria", "mark", "taken", call), time.sleep(2), app("maria", "mark", "closed", call)
assert until(lambda: stages("ana") == [("closed", ["maria"])], 30)
time.sleep(5)
stop(maria)
time.sleep(25)
assert not queue_with_holders("tom")
spawn("pager", "app", "--folder", "tom", "follow")
time.sleep(2)
page("dev", 4)
time.sleep(25)
paged = [json.loads(line)["call"]["stage"] for line in open("pager.log") if "The water" in line]
finish(
    "shown" not in paged and not lines("tom", "calls"),
    "the closed call is new nowhere",
    f"Tom's desk has {queue_with_holders('tom')}, its `follow` printed {paged}, and the caller sees {stages('ana')}",
)
