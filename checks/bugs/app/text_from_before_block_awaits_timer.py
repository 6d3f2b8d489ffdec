"""Ben's phone is lost. Ana writes to him, and then blocks him for a while. Meanwhile he restores his backup. She unblocks him, and he writes to her.
Both are at one gateway, so he must get her text at once. (CONTROL: she unblocks him before he restores.)"""

import time

from apps import PASSPHRASE, app, page, send
from commands import press
from listings import texts
from rig import CONTROL, finish, stop, until
from villages import know, one_gateway

quay, cards = one_gateway("ana", "ben")
know("ana", cards, "ben"), know("ben", cards, "ana")
app("ben", "backup", "ben.backup", input=PASSPHRASE)
page("ana", 0)
old = page("ben", 1)
assert send("ana", "ben", "Hello") and send("ben", "ana", "Hello")
time.sleep(3), stop(old)
assert send("ana", "ben", "We are at the church", "saved")
app("ana", "trust", "ben", "blocked")
assert not CONTROL or "answer" in press("ana", "unblock", contact="ben")
app("new", "restore", "ben.backup", input=PASSPHRASE)
page("new", 2), time.sleep(6)
assert CONTROL or "answer" in press("ana", "unblock", contact="ben")
assert send("new", "ana", "I have a new phone")
began = time.monotonic()
until(lambda: "We are at the church" in texts("new", "ana"), 120)
waited = time.monotonic() - began
finish(waited < 20, "Ben sees her text within 20 s", f"it took {waited:.0f} s")
