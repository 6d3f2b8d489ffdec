"""Ana makes a backup, and later blocks Ben. Her phone is lost and Quay goes dark. She restores on a phone that is an hour fast, and is then set right.
At Hill it shows his text, for want of her roster. Quay comes back. Right: that text is folded. Needs libfaketime. (CONTROL: the clock was right.)"""

import time

import isolated  # noqa: F401
from apart import leave_wifi, open_at, site, start
from apps import PASSPHRASE, app, friends, lines, send
from clocks import wrong_clock
from family import received
from nodes import await_routes
from regions import link, region
from rig import CONTROL, finish, kill, stop, until

region(site("quay", 0), site("hill", 1), link("quay", "hill"))
quay = start("quay", 0)
friends("quay", "quay")
phones = open_at(0, "ana"), open_at(0, "ben")
assert send("ben", "ana", "Hi") and send("ana", "ben", "Hello")
time.sleep(3)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("ana", "trust", "ben", "blocked"), time.sleep(3)
kill(*phones), stop(quay), leave_wifi(0)
start("hill", 1)
app("new", "restore", "ana.backup", input=PASSPHRASE, env=wrong_clock("+0" if CONTROL else "+1h"))
open_at(1, "new"), open_at(1, "ben")
assert send("ben", "ana", "I know where you are", "delivered", 60)
start("quay", 0), await_routes(2)
until(lambda: lines("new", "list")[0]["trust"] == "blocked", 45), time.sleep(3)
finish(
    "I know where you are" not in received("new", "ben"),
    "the text from the block is folded",
    f"he is {lines('new', 'list')[0]['trust']}, and she has {received('new', 'ben')}",
)
