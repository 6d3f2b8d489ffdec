"""A call is at two desks, and Maria takes it. Her laptop dies, and she restores a backup from before the call. Tom's app catches her up, but not with the call. He and the caller read that she has it.
Right: she gets it again, or it is new for Tom. (Control: the backup is from after she took it.)"""

import time

from apps import app, lines, page
from desks import queue_with_holders, stages, start_desks
from rig import CONTROL, finish, kill, until

nodes = start_desks(("maria", "hall"), ("tom", "hill"))
maria, tom, ana = page("maria", 0), page("tom", 1), page("ana", 2)
if not CONTROL:
    app("maria", "backup", "maria.backup", input="correct horse battery\n")
time.sleep(4)
app("ana", "call", "The water is in the house")
assert until(
    lambda: queue_with_holders("maria") and queue_with_holders("tom"), 100
)  # Nobody touches it for a minute.
app("maria", "mark", "taken", lines("maria", "calls")[0]["id"])
assert until(
    lambda: stages("ana") == [("taken", ["maria"])] and queue_with_holders("tom")[0][1] == "taken", 30
)
if CONTROL:
    app("maria", "backup", "maria.backup", input="correct horse battery\n")
kill(maria)
app("spare", "restore", "maria.backup", input="correct horse battery\n")
page("spare", 3)
until(lambda: queue_with_holders("spare") or queue_with_holders("tom")[0][1] == "shown", 70)
finish(
    bool(queue_with_holders("spare")) or queue_with_holders("tom")[0][1] == "shown",
    "Maria has her call again, or it is new at Tom's desk",
    f"Maria has {queue_with_holders('spare')}, Tom has {queue_with_holders('tom')}, and the caller sees {stages('ana')}",
)
