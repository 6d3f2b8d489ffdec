"""Two colleagues have seen a call that nobody has taken, and its caller's app is closed. They end their shift with Ctrl-C half a second apart. Each hands the call to the other, and both exit.
Right: the staffed desk gets it. (Control: they stop five seconds apart.)"""

import os
import time

from desks import queue_with_holders
from rig import app, finish, gateway, harbor, lines, link, node, node_status, page, region, resident, until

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
maria, dev, _ = page("maria", 0), page("dev", 1), page("tom", 2)
time.sleep(4)
app("ana", "call", "The water is in the house")
assert until(lambda: queue_with_holders("maria") and queue_with_holders("dev"), 30)
time.sleep(3)
maria.terminate()
time.sleep(5 if CONTROL else 0.5)
stop(dev), maria.wait()
until(lambda: queue_with_holders("tom"), 100)
finish(
    queue_with_holders("tom"),
    "the staffed desk has the call",
    f"100 s later it has {queue_with_holders('tom')}",
)
