"""Nobody is at Maria's desk, so a call goes on to Tom's, whose device dies before anybody touches it. The caller's app is closed. Maria's app still runs and has the untaken call, but it never reaches the third desk.
Right: it does. (Control: Tom's device lives.)"""

import os
import time

from apps import app, page, resident, take_plan
from desks import queue_with_holders
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, until

region(gateway("hall", 0), gateway("hill", 1), gateway("quay", 2), link("hall", "hill"), link("hill", "quay"))
for name, home in (("maria", "hall"), ("tom", "hill"), ("pat", "quay")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
take_plan("maria", "tom", "pat")
resident("ana", "hall")
node("hall"), node("hill"), node("quay")
assert until(lambda: all(map(node_status, range(3))), 60)
_, tom, _ = page("maria", 0), page("tom", 1), page("pat", 2)
time.sleep(4)
app("ana", "call", "The water is in the house")
assert until(lambda: queue_with_holders("tom"), 90)
time.sleep(3)
if not CONTROL:
    kill(tom)
until(lambda: queue_with_holders("pat"), int(os.environ.get("WAIT", 100)))
finish(
    bool(queue_with_holders("pat")),
    "the third desk has the call",
    f"it has {queue_with_holders('pat')}, and Maria's running app has {queue_with_holders('maria')}",
)
