"""Maria works alone while her colleague Dev's app is off, and closes five calls. Her laptop dies, and she restores her backup. Dev then starts, and has all five.
Right: she catches up with them, so that her log has every call. (CONTROL: Dev's app runs throughout.)"""

import os
import shutil
import time

from desks import attach, queue
from rig import app, finish, gateway, harbor, lines, node, region, resident, until

CONTROL = os.environ.get("CONTROL")
PASSPHRASE = "four words at least\n"
CALLS = 5

region(gateway("hall", 0))
for name in ("maria", "dev"):
    harbor("region", "desk", "cove.toml", name, resident(name, "hall"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
for name in ("maria", "dev"):
    app(name, "--region", "cove/region.plan", "card")
node("hall")
maria, dev = attach("maria", 0), attach("dev", 1)
app("maria", "backup", "backup", input=PASSPHRASE)
if not CONTROL:
    dev.terminate(), dev.wait()
for number in range(CALLS):
    resident(f"caller{number}", "hall")
    app(f"caller{number}", "call", f"Help at number {number}")
    app("maria", "mark", "closed", lines("maria", "calls")[0]["id"])
time.sleep(3)
maria.kill(), maria.wait()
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
