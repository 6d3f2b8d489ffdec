"""A file warns the north now, and the south later. The alerter updates the north's alert by hand to "Leave now", or with CANCEL=1 cancels it. She then
issues the file again for the south, as she was told to. Right: the north keeps her word. (CONTROL: she doesn't issue it again.)"""

import os
import time

from apps import app, lines
from listings import alerts
from office import START, at, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until
from shores import NORTH, SOUTH

two_shores()
start_shores(60)
due = time.time() + 20
later = f"<effective>{at((due - START) / 60 + 5)}</effective>"
blocks = placed_info("Flood watch", *NORTH), placed_info("South watch", *SOUTH, more=later)
assert "issue it again" in cap("one", -30, "Alert", [], *blocks).stderr
thread = until(lambda: lines("nia", "alert", "list"), 20)[0]["thread"]
wanted = [] if os.environ.get("CANCEL") else ["Leave now"]
if wanted:
    app("desk", "alert", "send", "Leave now", "--update", thread, "--near", "north", "--km", 1)
else:
    app("desk", "alert", "cancel", thread)
assert until(lambda: alerts("nia") and headlines("nia") == wanted, 20)
time.sleep(max(0, due + 2 - time.time()))
said = "" if CONTROL else cap("one", -30, "Alert", [], *blocks).stderr
time.sleep(4)
finish(
    headlines("nia") == wanted,
    f"the north has {wanted}",
    f"Nia has {alerts('nia')}, and the command says {said!r}",
)
