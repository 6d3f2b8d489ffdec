"""Maria and Dev share a desk. She takes Ana's call, puts it back, and ends her shift. Ana's app is closed. Dev's laptop dies, and he restores a backup
from before the call. Right: the call is new in his queue. (Control: nobody marks it.)"""

import os
import time

from desks import attach, queue_with_holders
from rig import app, finish, gateway, harbor, lines, node, node_status, region, resident, until

region(gateway("hall", 0))
for name in ("maria", "dev"):
    harbor("region", "desk", "cove.toml", name, resident(name, "hall"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
for name in ("maria", "dev"):
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "hall")
node("hall")
assert until(lambda: node_status(0), 60)
maria, dev = attach("maria", 0), attach("dev", 1)
app("dev", "backup", "dev.backup", input="correct horse\n")
app("ana", "call", "The water is in the house")
assert until(lambda: lines("maria", "calls") and lines("dev", "calls"), 30)
for mark in [] if os.environ.get("CONTROL") else ["taken", "new"]:
    app("maria", "mark", mark, lines("maria", "calls")[0]["id"])
    time.sleep(4)
maria.terminate(), maria.wait()
time.sleep(3)
assert [row[1] for row in queue_with_holders("dev")] == ["shown"]
dev.kill(), dev.wait()
app("spare", "restore", "dev.backup", input="correct horse\n")
attach("spare", 2)
until(lambda: queue_with_holders("spare"), 40)
time.sleep(int(os.environ.get("WAIT", 30)))
finish(
    [row[1] for row in queue_with_holders("spare")] == ["shown"],
    "the call needs a person",
    f"Dev has {queue_with_holders('spare')}",
)
