"""After her backup Ana blocks Ben by mistake, and unblocks him. She restores the backup, and writes to him before she reaches the same gateway.
Right: he gets it, as he is not blocked. The text is cancelled. (CONTROL: she never blocks him.)"""

import time

from apps import PASSPHRASE, app, lines, page, send
from listings import all_texts, key_of
from nodes import start_node
from rig import CONTROL, finish, stop, until
from villages import know, one_gateway

quay, cards = one_gateway("ana", "ben")
know("ana", cards, "ben"), know("ben", cards, "ana")
ana, _ = page("ana", 0), page("ben", 1)
assert send("ana", "ben", "Hello")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
for trust in [] if CONTROL else ["blocked", "accepted"]:
    app("ana", "trust", key_of("ben"), trust), time.sleep(2)
stop(ana, quay)
app("new", "restore", "ana.backup", input=PASSPHRASE)
send("new", "ben", "I am safe", "saved", 1)
start_node("quay", 0, 60)
page("new", 2)
finish(
    until(lambda: time.sleep(1) or "I am safe" in all_texts("ben"), 25),
    "Ben has her text",
    f"he has {all_texts('ben')}. She has him as {[it['trust'] for it in lines('new', 'list')]}, and {[(it['text'], it['state']) for it in lines('new', 'list', 'ben')]}",
)
