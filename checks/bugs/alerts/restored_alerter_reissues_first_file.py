"""An office sends an Alert and two Updates, each of which refers only to the one before. The alerter issues them, and restores a backup
from before all three. Her script opens the first file again. Right: it is not issued, and only "Leave now" is in force.
(Control: the backup is from after the last file.)"""

import os
import time

from apps import app, lines, page
from office import SOUTH, cap, in_force, info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=60)
page("sam", 1)


def back_up():
    app("desk", "backup", "desk.backup", input="correct horse\n")


files = [
    ("gale-1", -30, "Alert", [], info("Stay indoors", SOUTH)),
    ("gale-2", -20, "Update", [("gale-1", -30)], info("Move upstairs", SOUTH)),
    ("gale-3", -10, "Update", [("gale-2", -20)], info("Leave now", SOUTH)),
]
CONTROL or back_up()
assert all(cap(*file).returncode == 0 for file in files)
CONTROL and back_up()
assert until(lambda: "Leave now" in "".join(in_force("sam")), 30)
os.rename("desk", "lost")
app("desk", "restore", "desk.backup", input="correct horse\n")
assert until(lambda: lines("desk", "alert", "list"), 30)
done = cap(*files[0])
time.sleep(3)
finish(
    len(in_force("sam")) == 1,
    "only the last Update is in force",
    f"the command gives {done.returncode, done.stderr}, and Sam has {in_force('sam')}",
)
