"""An alerter makes a backup, issues a CAP warning, loses the laptop and restores the backup. She then opens the office's Update, which refers
to that warning. Right: the old words end, or the command says that they stay in force. (CONTROL: the backup is made after the warning.)"""

import shutil

from apps import app, lines, page, resident
from nodes import node, node_status
from office import NORTH, cap, info, sirens, two_shores
from rig import CONTROL, finish, until

two_shores()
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
