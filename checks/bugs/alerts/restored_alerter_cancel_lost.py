"""An alerter's backup has the first, short version of an alert, which they later extended. They restore it, and cancel the alert. The command exits 0, and nobody hears of it.
Right: residents see it cancelled, or the command fails. (Control: the backup is from after the update.)"""

import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "hall")), sign()
take_plan("desk")
resident("ana", "quay")
node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 0)


def back_up():
    return app("desk", "backup", "desk.backup", input="correct horse\n")


thread = lines("desk", "alert", "send", "Leave the lower town now", "--hours", 0.004)[0]["thread"]
CONTROL or back_up()
app("desk", "alert", "send", "Leave the lower town, and stay away", "--hours", 48, "--update", thread)
CONTROL and back_up()
time.sleep(20)
app("spare", "restore", "desk.backup", input="correct horse\n")
done = app("spare", "alert", "cancel", thread, must=False)
page("spare", 1)


def state(who):
    return [alert["state"] for alert in lines(who, "alert", "list")]


until(lambda: done.returncode or state("ana") == ["cancelled"], 45)
finish(
    done.returncode or state("ana") == ["cancelled"],
    "the resident sees it cancelled",
    f"cancel exits {done.returncode}; the alerter sees {state('spare')}, and the resident {state('ana')}",
)
