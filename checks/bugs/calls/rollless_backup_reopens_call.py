"""A running gateway's log files are backed up, without the `spare` folder. Later there is a call, a photo begins a new file, and Maria closes the call. She and
its caller leave. The gateway is stopped, and the files are copied back. The call must be new at no desk. In the control the backup has `spare` too."""

import os
import shutil
import time

from apps import app, lines, resident, take_plan
from desks import attach, queue, stages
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
time.sleep(2)
copy(DATA, "backup")
if not CONTROL:
    shutil.rmtree("backup/spare")
app("ana", "call", "The water is in the house")
assert until(lambda: queue("maria"), 20)
time.sleep(3)
resident("cai", "hall")
open("photo", "wb").write(os.urandom(5_000_000))
app("cai", "send", "--to", resident("zoe", "hall"), "--file", "photo", "--until", "saved")
app("maria", "mark", "closed", lines("maria", "calls")[0]["id"])
assert until(lambda: stages("ana") == [("closed", ["maria"])], 40)
time.sleep(5)
stop(maria, ana, hall)
assert not queue("tom")
copy("backup", DATA)
node("hall")
until(lambda: queue("tom"), 90)
time.sleep(5)
finish(
    all(stage == "closed" for _, stage in queue("tom")),
    "the closed call is new at no desk",
    f"Tom has {queue('tom')}",
)
