"""Maria closes Ana's call by mistake, and puts it back at once. Ana's app is closed. Maria's laptop dies, and she restores a backup from before
the call. Right: the call is new in her queue. (Control: she takes it and puts it back, and never closes it.)"""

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
app("maria", "backup", "maria.backup", input="correct horse\n")
app("ana", "call", "The water is in the house")
call = lines("maria", "calls")[0]["id"]
app("maria", "mark", "taken" if os.environ.get("CONTROL") else "closed", call)
time.sleep(3)
app("maria", "mark", "new", call)
time.sleep(5)
assert [stage for _, stage in queue("maria")] == ["shown"], queue("maria")
maria.kill(), maria.wait()
app("spare", "restore", "maria.backup", input="correct horse\n")
attach("spare", 1)
until(lambda: queue("spare"), 40)
time.sleep(int(os.environ.get("WAIT", 30)))
finish(
    [stage for _, stage in queue("spare")] == ["shown"],
    "the call needs a person",
    f"Maria has {queue('spare')}",
)
