"""A gateway's folder is copied while it runs and a call is new. Maria closes the call, and she and its caller leave. The gateway is stopped, and the copy is put over
its folder. Right: the closed call is new at no desk. (CONTROL: the copy is not put back.)"""

import time

from apps import app, lines, resident, take_plan
from desks import attach, queue_with_holders, stages
from folders import copy
from nodes import node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, stop, until

DATA = "cove/nodes/hall/data"


region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
for name, home in [("maria", "hall"), ("tom", "hill")]:
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
take_plan("maria", "tom")
resident("ana", "hall")
hall, _ = node("hall"), node("hill")
maria, _, ana = attach("maria", 0), attach("tom", 1), attach("ana", 2)
app("ana", "call", "The water is in the house")
time.sleep(3)
copy(DATA, "backup")
app("maria", "mark", "closed", lines("maria", "calls")[0]["id"])
assert until(lambda: stages("ana") == [("closed", ["maria"])], 30)
time.sleep(5)
stop(maria, ana, hall)
if not CONTROL:
    copy("backup", DATA)
node("hall")
finish(
    not until(lambda: lines("tom", "calls"), 100),
    "the closed call is new at no desk",
    f"Tom has {queue_with_holders('tom')}",
)
