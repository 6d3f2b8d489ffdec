"""The only dispatcher at a desk takes a call, and is revoked. The call is new at the next desk, but its caller still reads that Maria has taken it. Tom takes it, puts it back and closes it, and she reads Taken throughout, and for good.
Right: she reads each stage. (Control: Maria never takes it.)"""

import time

from apps import app, lines, page
from desks import queue_with_holders, stages, start_desks
from regions import sign
from rig import CONTROL, finish, harbor, kill, until

nodes = start_desks(("maria", "hall"), ("tom", "hill"))
maria, _, ana = page("maria", 0), page("tom", 1), page("ana", 2)
time.sleep(4)
app("ana", "call", "The water is in the house")
if not CONTROL:
    app("maria", "mark", "taken", lines("maria", "calls")[0]["id"])
    assert until(lambda: stages("ana") == [("taken", ["maria"])], 30)
time.sleep(2)
kill(maria)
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
