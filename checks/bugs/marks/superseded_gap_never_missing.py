"""All copies of Ben's text are lost with their gateways, and his next comes. He is then restored from an earlier backup, and writes again. The
first never comes, so its gap must be missing four days later. Needs libfaketime. (CONTROL: he never comes back.)"""

import shutil

from apps import app, lines, page, send
from gaps import finish_four_days_later, gap, greet_across_fiber, leave_at_quay
from nodes import node
from rig import CONTROL, kill, until

PASSPHRASE = "a long passphrase\n"


quay, pier, hill = greet_across_fiber()
app("ben", "backup", "backup", input=PASSPHRASE)
leave_at_quay("Take the north road")
kill(quay, pier), shutil.rmtree("cove/nodes/quay/data")
quay = node("quay")
leave_at_quay("I am at the school")
kill(hill)
running = page("ana", 1)
assert until(lambda: gap() == ["pending"], 20), lines("ana", "list", "ben")
if not CONTROL:
    app("new", "restore", "backup", input=PASSPHRASE)
    assert send("new", "ana", "This is my new laptop", "delivered", 90)
finish_four_days_later(quay, running)
