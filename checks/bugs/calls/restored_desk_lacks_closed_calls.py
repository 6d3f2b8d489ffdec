"""Maria works alone while her colleague Dev's app is off, and closes five calls. Her laptop dies, and she restores her backup. Dev then starts, and has all five.
Right: she catches up with them, so that her log has every call. (CONTROL: Dev's app runs throughout.)"""

import shutil
import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, stop, until

PASSPHRASE = "four words at least\n"
CALLS = 5

region(gateway("hall", 0))
appoint_desks({"maria": "hall", "dev": "hall"})
node("hall")
maria, dev = attach("maria", 0), attach("dev", 1)
app("maria", "backup", "backup", input=PASSPHRASE)
if not CONTROL:
    stop(dev)
for number in range(CALLS):
    resident(f"caller{number}", "hall")
    app(f"caller{number}", "call", f"Help at number {number}")
    app("maria", "mark", "closed", lines("maria", "calls")[0]["id"])
time.sleep(3)
kill(maria)
shutil.rmtree("maria")
app("maria", "restore", "backup", input=PASSPHRASE)
attach("maria", 2)
time.sleep(3)
if not CONTROL:
    attach("dev", 3)
assert until(lambda: len(queue("dev")) == CALLS, 30)
finish(
    until(lambda: len(queue("maria")) == CALLS, 100),
    f"Maria has {CALLS} calls, as Dev has",
    f"she has {queue('maria')}",
)
