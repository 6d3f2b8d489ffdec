"""Ana blocks Ben for a while. Meanwhile he restores his backup on a new phone. She unblocks him, he writes to her, and she answers
with an emergency. Both are at one gateway, so he must see it at once.
(CONTROL: she unblocks him before he restores.)"""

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
time.sleep(3)
assert send("ana", "ben", "How are you?")
app("ana", "trust", "ben", "blocked")
stop(old)
assert not CONTROL or "answer" in press("ana", "unblock", contact="ben")
app("new", "restore", "ben.backup", input=PASSPHRASE)
page("new", 2)
time.sleep(6)
assert CONTROL or "answer" in press("ana", "unblock", contact="ben")
assert send("new", "ana", "I have a new phone")
began = time.monotonic()
assert send("ana", "ben", "Trapped on the roof", "saved", 20, "--emergency")
until(lambda: "Trapped on the roof" in texts("new", "ana"), 170)
waited = time.monotonic() - began
finish(waited < 20, "Ben sees her emergency within 20 s", f"it took {waited:.0f} s")
