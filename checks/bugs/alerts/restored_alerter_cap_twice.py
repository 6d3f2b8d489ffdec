"""An alerter is restored from a backup that is older than a CAP warning. The feed is read again: that warning, and then its Cancel.
Residents must have the warning once, and none after a Cancel that exits with 0. In the control, the backup is from after the warning."""

import shutil
import time

from apps import app, page
from office import box, cap, headlines, placed_info, start_shores, two_shores
from rig import CONTROL, finish, until

two_shores()
start_shores(within_s=30)
page("nia", 1), page("sam", 2)


def back_up():
    app("desk", "backup", "desk.backup", input="correct horse\n")


def warn():
    return cap("tide-1", -30, "Alert", [], placed_info("Leave now", "The coast", box(43.9, 44.4)))


CONTROL or back_up()
assert warn().returncode == 0
CONTROL and back_up()
assert until(lambda: headlines("sam"), 30)
time.sleep(3)
shutil.rmtree("desk")
app("desk", "restore", "desk.backup", input="correct horse\n")
assert until(lambda: headlines("desk"), 30)
again = warn()
time.sleep(3)
before = headlines("sam")
done = cap("tide-2", -1, "Cancel", [("tide-1", -30)])
until(lambda: not headlines("sam"), 10)
after = headlines("sam")
finish(
    len(before) == 1 and (done.returncode or not after),
    "one warning, and none after the Cancel",
    f"the repeat exits {again.returncode}, and the south has {before}; the Cancel exits {done.returncode} with warnings {done.stderr.strip()!r}, and the south has {after}",
)
