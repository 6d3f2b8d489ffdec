"""After Ana's backup, the stranger Eve writes to her and is blocked. Eve's next text is discarded. Ana restores the backup, and
her gateway gives her the roster, which says that Eve is blocked. The discarded text is then shown.
Right: what was discarded stays away. (CONTROL: the backup is made after the block.)"""

from apps import app, page, send
from client_rig import received
from reports_rig import PASSPHRASE, key, know, one_gateway
from rig import CONTROL, finish, until

_, cards = one_gateway("ana", "eve")
know("eve", cards, "ana")
page("eve", 1)
if not CONTROL:
    app("ana", "backup", "ana.backup", input=PASSPHRASE)
assert send("eve", "ana", "Hello", "saved") and until(lambda: received("ana"), 20)
app("ana", "trust", key("eve"), "blocked")
if CONTROL:
    app("ana", "backup", "ana.backup", input=PASSPHRASE)
assert send("eve", "ana", "I know where you live", "saved")
assert received("ana") == ["Hello"]
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2)
finish(
    not until(lambda: "I know where you live" in received("new"), 90),
    "the discarded text stays away",
    f"Ana reads {received('new')}",
)
