"""All copies of Ben's text are lost with their gateways, and his next comes. Ana is then backed up and restored. No device of hers ever has the
first, so its gap must be missing four days later. Needs libfaketime. (CONTROL: she never restores.)"""

import os
import shutil

from apps import app, lines, page, send
from gaps import finish_four_days_later, gap, greet_across_fiber, leave_at_quay
from nodes import node
from rig import CONTROL, kill, until

PASSPHRASE = "a long passphrase\n"


quay, pier, hill = greet_across_fiber()
leave_at_quay("Take the north road")
kill(quay, pier), shutil.rmtree("cove/nodes/quay/data")
quay = node("quay")
leave_at_quay("I am at the school")
kill(hill)
running = page("ana", 1)
assert until(lambda: gap() == ["pending"], 20), lines("ana", "list", "ben")
if not CONTROL:
    kill(running)
    app("ana", "backup", "backup", input=PASSPHRASE)
    os.rename("ana", "lost")
    app("ana", "restore", "backup", input=PASSPHRASE)
    running = page("ana", 2)
assert send("ana", "ben", "Good", "saved")
finish_four_days_later(quay, running)
