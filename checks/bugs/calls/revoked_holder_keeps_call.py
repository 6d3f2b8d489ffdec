"""Maria takes a call while its caller's app is closed for 25 s. Her laptop is lost, and she is revoked. The caller's app sends the call to Tom's desk, which files it as taken, by nobody, with no alarm.
Right: the calls that she had taken are new again. (Control: the caller's app stays open.)"""

import time

from apps import app, lines, page
from desks import queue_with_holders, stages, start_desks
from regions import sign
from rig import CONTROL, finish, harbor, kill, stop, until

nodes = start_desks(("maria", "hall"), ("tom", "hill"))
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
kill(maria)
harbor("region", "revoke", "cove.toml", "maria", "--desk")
sign()
app("tom", "--region", "cove/region.plan", "publish")
until(lambda: [it for it in queue_with_holders("tom") if it[1] == "shown"], 90)
finish(
    queue_with_holders("tom") == [("The water is in the house", "shown", [])],
    "the call is new at the staffed desk",
    f"it has {queue_with_holders('tom')}, and the caller sees {stages('ana')}",
)
