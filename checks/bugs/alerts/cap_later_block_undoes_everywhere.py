"""An alerter sends a file to the whole region with --everywhere. It has a later block, so she is told to "issue it again then", and does so with the plain command.
Right: the south stays warned. It is told that the warning is cancelled, and the command says nothing. (CONTROL: she passes --everywhere again.)"""

import time

from apps import app
from listings import alerts
from office import NORTH, START, at, cap, headlines, info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(60)
# A block that is under five minutes off has begun.
begins = time.time() + 320
effective = f"<effective>{at((begins - START) / 60)}</effective>"
cap("one", -30, "Alert", [], info("Be ready", NORTH), info("Leave now", NORTH, more=effective), who="nobody")
assert "issue it again then" in app("desk", "alert", "cap", "alert.xml", "--everywhere").stderr
time.sleep(2)
assert until(lambda: headlines("sam") == ["Be ready"], 10)
time.sleep(begins - 297 - time.time())
done = app("desk", "alert", "cap", "alert.xml", *["--everywhere"] * CONTROL)
time.sleep(3)
finish(
    headlines("sam"),
    "the south stays warned",
    f"Sam has {alerts('sam')}, and the command said {done.stderr!r}",
)
