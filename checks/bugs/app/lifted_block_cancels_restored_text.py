"""After her backup Ana blocks Ben by mistake, and unblocks him. She restores the backup, and writes to him before she reaches the same gateway.
Right: he gets it, as he is not blocked. The text is cancelled. (CONTROL: she never blocks him.)"""

import time

from apps import app, lines, page, send
from client_rig import received
from nodes import start_node
from reports_rig import PASSPHRASE, key, know, one_gateway
from rig import CONTROL, finish, stop, until

quay, cards = one_gateway("ana", "ben")
know("ana", cards, "ben"), know("ben", cards, "ana")
ana, _ = page("ana", 0), page("ben", 1)
assert send("ana", "ben", "Hello")
app("ana", "backup", "ana.backup", input=PASSPHRASE)
for trust in [] if CONTROL else ["blocked", "accepted"]:
    app("ana", "trust", key("ben"), trust), time.sleep(2)
stop(ana, quay)
app("new", "restore", "ana.backup", input=PASSPHRASE)
send("new", "ben", "I am safe", "saved", 1)
start_node("quay", 0, 60)
page("new", 2)
finish(
    until(lambda: time.sleep(1) or "I am safe" in received("ben"), 25),
    "Ben has her text",
    f"he has {received('ben')}. She has him as {[it['trust'] for it in lines('new', 'list')]}, and {[(it['text'], it['state']) for it in lines('new', 'list', 'ben')]}",
)
