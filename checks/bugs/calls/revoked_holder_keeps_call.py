"""Maria takes a call while its caller's app is closed for 25 s. Her laptop is lost, and she is revoked. The caller's app sends the call to Tom's desk, which files it as taken, by nobody, with no alarm.
Right: the calls that she had taken are new again. (Control: the caller's app stays open.)"""

import os
import time

from desks import queue_with_holders, stages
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
maria, _, ana = page("maria", 0), page("tom", 1), page("ana", 2)
time.sleep(4)
app("ana", "call", "The water is in the house")
if not CONTROL:
    stop(ana)
app("maria", "mark", "taken", lines("maria", "calls")[0]["id"])
time.sleep(25)
if not CONTROL:
    page("ana", 3)
assert until(lambda: stages("ana") == [("taken", ["maria"])], 30)
assert not queue_with_holders("tom")
maria.kill(), maria.wait()
harbor("region", "revoke", "cove.toml", "maria", "--desk")
sign()
app("tom", "--region", "cove/region.plan", "publish")
until(lambda: [it for it in queue_with_holders("tom") if it[1] == "shown"], 90)
finish(
    queue_with_holders("tom") == [("The water is in the house", "shown", [])],
    "the call is new at the staffed desk",
    f"it has {queue_with_holders('tom')}, and the caller sees {stages('ana')}",
)
