"""A file is issued for its outline, the north, and the alerter then updates it by hand to "Leave now". Later she opens the file with --everywhere, so
that the south is warned too. Right: the north still has a warning. It has none, and exit 0 says nothing. (CONTROL: there is no update by hand.)"""

import time

from apps import app, lines
from listings import alerts
from office import headlines
from rig import CONTROL, finish, until
from shores import NORTH, issue, start_apart

start_apart()
issue("desk", "one", "Alert", [], ("Flood watch", NORTH))
if not CONTROL:
    thread = lines("desk", "alert", "list")[0]["thread"]
    app("desk", "alert", "send", "Leave now", "--update", thread, "--near", "north", "--km", 1)
    assert until(lambda: headlines("nia") == ["Leave now"], 20)
done = app("desk", "alert", "cap", "alert.xml", "--everywhere", must=False)
time.sleep(4)
finish(
    headlines("nia"),
    "the north stays warned",
    f"Nia has {alerts('nia')}, Sam {alerts('sam')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
