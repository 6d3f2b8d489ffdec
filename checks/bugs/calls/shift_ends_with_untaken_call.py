"""A desk's only dispatcher has taken one of two calls, and both callers have closed their apps. She ends her shift as the guide says: she puts hers back and stops the app. The call that nobody took reaches no other desk.
Right: the staffed desk has both. (Control: she had taken both.)"""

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
    sign,
    stop,
    until,
)

CONTROL = os.environ.get("CONTROL")


region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
for name, home in (("maria", "hall"), ("tom", "hill")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
for name, _ in (("maria", "hall"), ("tom", "hill")):
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "hall")
nodes = [node("hall"), node("hill")]
assert until(lambda: node_status(0) and node_status(1), 60)
resident("bo", "hall")
maria, _ = page("maria", 0), page("tom", 1)
time.sleep(4)
app("ana", "call", "The water is in the house")
app("bo", "call", "The roof has gone")
calls = [it["id"] for it in lines("maria", "calls")]
mine = calls if CONTROL else calls[:1]
app("maria", "mark", "taken", *mine), time.sleep(2)
app("maria", "mark", "new", *mine), time.sleep(5)
stop(maria)
until(lambda: len(queue_with_holders("tom")) == 2, 130)
finish(
    len(queue_with_holders("tom")) == 2,
    "the staffed desk has both calls",
    f"it has {queue_with_holders('tom')}",
)
