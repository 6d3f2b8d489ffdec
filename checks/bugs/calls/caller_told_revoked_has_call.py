"""The only dispatcher at a desk takes a call, and is revoked. The call is new at the next desk, but its caller still reads that Maria has taken it. Tom takes it, puts it back and closes it, and she reads Taken throughout, and for good.
Right: she reads each stage. (Control: Maria never takes it.)"""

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
    app("maria", "mark", "taken", lines("maria", "calls")[0]["id"])
    assert until(lambda: stages("ana") == [("taken", ["maria"])], 30)
time.sleep(2)
maria.kill(), maria.wait()
harbor("region", "revoke", "cove.toml", "maria", "--desk")
sign()
app("tom", "--region", "cove/region.plan", "publish")
assert until(lambda: queue_with_holders("tom") == [("The water is in the house", "shown", [])], 90)
until(lambda: stages("ana")[0][0] == "shown", 30)
seen = [stages("ana")]
call = lines("tom", "calls")[0]["id"]
for mark, stage in (("taken", "taken"), ("new", "shown"), ("closed", "closed")):
    app("tom", "mark", mark, call)
    until(lambda: stages("ana") == [(stage, ["tom"])], 25)
    seen.append(stages("ana"))
finish(
    [it[0][0] for it in seen] == ["shown", "taken", "shown", "closed"],
    "its caller reads shown, taken, shown and closed",
    f"as it is new at Tom's desk, and he takes it, puts it back and closes it, she reads {seen}",
)
