"""Ana's old phone is an hour fast. On it she blocks Ben, unblocks him, and reads his next text. She restores an earlier backup on a phone whose clock
is right, and he asks her for insulin while her app is closed. Right: Family shows that, as the block was long over. Needs libfaketime. (CONTROL: the old phone's clock is right.)"""

import time

from apps import PASSPHRASE, app, lines, page, send
from clocks import wrong_clock
from family import received, relative, relatives, said
from rig import CONTROL, finish, stop

relatives("ana", "ben")
old, _ = page("ana", 0, env=wrong_clock("+0" if CONTROL else "+1h")), page("ben", 1)
assert send("ben", "ana", "Hi") and send("ana", "ben", "Hello")
time.sleep(3)
app("ana", "backup", "ana.backup", input=PASSPHRASE)
for trust in "blocked", "accepted":
    app("ana", "trust", "ben", trust), time.sleep(8)
assert send("ben", "ana", "Friends again?") and "Friends again?" in received("ana", "ben")
stop(old)
app("new", "restore", "ana.backup", input=PASSPHRASE)
new = page("new", 2)
time.sleep(10)
assert send("ben", "ana", "We are at the school", "delivered", 60)
stop(new)
app("ben", "check-in", "--supplies", "insulin", "--until", "saved")
time.sleep(20), page("new", 3), time.sleep(5)
need = relative("new", "ben")["need"]
finish(
    need,
    "Family has his request",
    f"need={said(need)!r}; she has {[(it['text'] or it['folded'], it['state']) for it in lines('new', 'list', 'ben')]}",
)
