"""Maria closes Ana's call by mistake, and puts it back at once. Ana's app is closed. Maria's laptop dies, and she restores a backup from before
the call. Right: the call is new in her queue. (Control: she takes it and puts it back, and never closes it.)"""

import os
import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, kill, until

region(gateway("hall", 0))
appoint_desks({"maria": "hall"})
resident("ana", "hall")
start_node("hall", 0, within_s=60)
maria = attach("maria", 0)
app("maria", "backup", "maria.backup", input="correct horse\n")
app("ana", "call", "The water is in the house")
call = lines("maria", "calls")[0]["id"]
app("maria", "mark", "taken" if CONTROL else "closed", call)
time.sleep(3)
app("maria", "mark", "new", call)
time.sleep(5)
assert [stage for _, stage in queue("maria")] == ["shown"], queue("maria")
kill(maria)
app("spare", "restore", "maria.backup", input="correct horse\n")
attach("spare", 1)
until(lambda: queue("spare"), 40)
time.sleep(int(os.environ.get("WAIT", 30)))
finish(
    [stage for _, stage in queue("spare")] == ["shown"],
    "the call needs a person",
    f"Maria has {queue('spare')}",
)
