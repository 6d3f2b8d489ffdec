"""After Ana's backup, the stranger Eve writes to her and is blocked. Eve's next text is discarded. Ana restores the backup, and
her gateway gives her the roster, which says that Eve is blocked. The discarded text is then shown.
Right: what was discarded stays away. (CONTROL: the backup is made after the block.)"""

from apps import PASSPHRASE, app, page, send
from listings import all_texts, key_of
from rig import CONTROL, finish, until
from villages import know, one_gateway

_, cards = one_gateway("ana", "eve")
know("eve", cards, "ana")
page("eve", 1)
if not CONTROL:
    app("ana", "backup", "ana.backup", input=PASSPHRASE)
assert send("eve", "ana", "Hello", "saved") and until(lambda: all_texts("ana"), 20)
app("ana", "trust", key_of("eve"), "blocked")
if CONTROL:
    app("ana", "backup", "ana.backup", input=PASSPHRASE)
assert send("eve", "ana", "I know where you live", "saved")
assert all_texts("ana") == ["Hello"]
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2)
finish(
    not until(lambda: "I know where you live" in all_texts("new"), 90),
    "the discarded text stays away",
    f"Ana reads {all_texts('new')}",
)
