"""An office sends an Alert and two Updates, each of which refers only to the one before. The alerter issues them, and restores a backup
from before all three. Her script opens the first file again. Right: it is not issued, and only "Leave now" is in force.
(Control: the backup is from after the last file.)"""

import os
import time

from office import cap, in_force, info
from rig import app, finish, gateway, harbor, lines, link, node, node_status, page, region, resident, until

CONTROL = os.environ.get("CONTROL")
NORTH, SOUTH = (
    "44.2,-68.1 44.4,-68.1 44.4,-67.9 44.2,-67.9 44.2,-68.1",
    "43.9,-68.1 44.1,-68.1 44.1,-67.9 43.9,-67.9 43.9,-68.1",
)


region(
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    link("north", "south"),
)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "north"))
time.sleep(1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card")
resident("nia", "north"), resident("sam", "south")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 60)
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
