"""The day alerter issues a file for its outline, the north. Her colleague opens it with --everywhere. Right, by alerts.md: it then goes to the whole
region. The command exits with 0, says nothing, and the south is never warned. (CONTROL: the first alerter opens it again herself.)"""

from apps import app
from listings import alerts
from office import headlines
from rig import CONTROL, finish, until
from shores import NORTH, issue, start_apart

start_apart()
issue("desk", "one", "Alert", [], ("Tsunami warning", NORTH))
assert until(lambda: alerts("night"), 20)
done = app("desk" if CONTROL else "night", "alert", "cap", "alert.xml", "--everywhere", must=False)
finish(
    until(lambda: headlines("sam"), 15) or done.returncode != 0,
    "the south is warned, or the command fails",
    f"Sam has {alerts('sam')}, and the command exits with {done.returncode} and {done.stderr!r}",
)
