"""Maria and Dev share a desk. She takes Ana's call, puts it back, and ends her shift. Ana's app is closed. Dev's laptop dies, and he restores a backup
from before the call. Right: the call is new in his queue. (Control: nobody marks it.)"""

import os
import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue_with_holders
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, kill, stop, until

region(gateway("hall", 0))
appoint_desks({"maria": "hall", "dev": "hall"})
resident("ana", "hall")
start_node("hall", 0, within_s=60)
maria, dev = attach("maria", 0), attach("dev", 1)
app("dev", "backup", "dev.backup", input="correct horse\n")
app("ana", "call", "The water is in the house")
assert until(lambda: lines("maria", "calls") and lines("dev", "calls"), 30)
for mark in [] if CONTROL else ["taken", "new"]:
    app("maria", "mark", mark, lines("maria", "calls")[0]["id"])
    time.sleep(4)
stop(maria)
time.sleep(3)
assert [row[1] for row in queue_with_holders("dev")] == ["shown"]
kill(dev)
app("spare", "restore", "dev.backup", input="correct horse\n")
attach("spare", 2)
until(lambda: queue_with_holders("spare"), 40)
time.sleep(int(os.environ.get("WAIT", 30)))
finish(
    [row[1] for row in queue_with_holders("spare")] == ["shown"],
    "the call needs a person",
    f"Dev has {queue_with_holders('spare')}",
)
