"""Maria closes a call, starts her app twice more, and backs up. Her colleague Dev takes the call over, which she sees, and goes home. She restores the backup.
Right: the call is open in her queue, as her gateway has it. (CONTROL: Dev's app stays open.)"""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, stop, until

PASSPHRASE = "correct horse\n"

region(gateway("hall", 0))
appoint_desks({"maria": "hall", "dev": "hall"})
node("hall"), resident("ana", "hall")
maria, dev = attach("maria", 0), attach("dev", 1)
app("ana", "call", "The water is in the house")
app("maria", "mark", "closed", until(lambda: lines("maria", "calls"), 10)[0]["id"])
time.sleep(2)
stop(maria)
for _ in range(2):
    queue("maria")
app("maria", "backup", "backup", input=PASSPHRASE)
maria = attach("maria", 2)
app("dev", "mark", "taken", lines("dev", "calls", "--all")[0]["id"], "--take-over")
assert until(lambda: lines("maria", "calls"), 10)
time.sleep(3)
if not CONTROL:
    stop(dev)
kill(maria)
app("spare", "restore", "backup", input=PASSPHRASE)
attach("spare", 3)
finish(until(lambda: lines("spare", "calls"), 60), "the call is open", f"she has {queue('spare')}")
