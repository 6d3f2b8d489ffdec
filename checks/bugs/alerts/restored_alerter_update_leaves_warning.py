"""An alerter makes a backup, issues a CAP warning, loses the laptop and restores the backup. She then opens the office's Update, which refers
to that warning. Right: the old words end, or the command says that they stay in force. (CONTROL: the backup is made after the warning.)"""

import os
import shutil
import time

from office import cap, info, sirens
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
resident("nia", "north")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 10)
page("nia", 1)


def back_up():
    app("desk", "backup", "desk.backup", input="correct horse\n")


CONTROL or back_up()
assert cap("gale-1", -30, "Alert", [], info("Stay indoors", NORTH)).returncode == 0
CONTROL and back_up()
assert until(lambda: sirens("nia"), 30)
shutil.rmtree("desk")
app("desk", "restore", "desk.backup", input="correct horse\n")
assert until(lambda: lines("desk", "alert", "list"), 30)
done = cap("gale-2", -1, "Update", [("gale-1", -30)], info("Leave now", NORTH))
assert until(lambda: "Leave now" in "".join(sirens("nia")), 30)
finish(
    len(sirens("nia")) == 1 or done.stderr,
    "only the Update is in force, or the command says otherwise",
    f"it gives {done.returncode, done.stderr}, and the resident has {sirens('nia')}",
)
