"""Maria closes Ana's call by mistake, makes a backup, and puts the call back. Ana's app is closed. Maria's laptop dies, and she restores that backup.
Right: the call is new in her queue, as her gateway has it. (CONTROL: the backup is from just before the close.)"""

import os
import time

from desks import attach, queue
from rig import app, finish, gateway, harbor, lines, node, node_status, region, resident, until

region(gateway("hall", 0))
harbor("region", "desk", "cove.toml", "maria", resident("maria", "hall"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("maria", "--region", "cove/region.plan", "card")
resident("ana", "hall")
node("hall")
assert until(lambda: node_status(0), 60)
maria = attach("maria", 0)
app("ana", "call", "The water is in the house")
call = lines("maria", "calls")[0]["id"]
if os.environ.get("CONTROL"):
    app("maria", "backup", "maria.backup", input="correct horse\n")
app("maria", "mark", "closed", call)
time.sleep(3)
if not os.environ.get("CONTROL"):
    app("maria", "backup", "maria.backup", input="correct horse\n")
app("maria", "mark", "new", call)
time.sleep(5)
assert [stage for _, stage in queue("maria")] == ["shown"], queue("maria")
maria.kill(), maria.wait()
app("spare", "restore", "maria.backup", input="correct horse\n")
attach("spare", 1)
until(lambda: queue("spare"), 40)
time.sleep(10)
until(lambda: time.sleep(2) or queue("spare")[0][1] == "shown", 90)
finish(
    [stage for _, stage in queue("spare")] == ["shown"],
    "the call needs a person",
    f"Maria has {queue('spare')}",
)
