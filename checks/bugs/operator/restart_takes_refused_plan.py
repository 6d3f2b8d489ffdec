"""A plan that a node refuses at SIGHUP stays in its folder, and the node later restarts, as after a power cut. It must still refuse it.

1. The operator's folder is backed up. `spare-key` is run, and its plan is published.
2. The laptop is replaced. In the backup, which knows of no spare, `spare-key` is run again, so its line of keys branches off.
3. That plan is copied to `isle`, which is reloaded, and logs that nothing has changed. The operator then finds the newest folder.
4. `isle` restarts. A plan from the newest folder, which revokes `farm`, is published. `isle` must take it up.
In the control, the good plan is put back on `isle` before the restart."""

import shutil
import signal
import time

from apps import app, resident
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, kill, until


def serial_in(done):
    return int(next(word for word in done.stdout.replace(".", "").split() if word.isdigit()))


region(gateway("town", 0), gateway("isle", 1), gateway("farm", 2), link("isle", "town"), link("farm", "isle"))
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
shutil.copytree("cove", "backup")
resident("operator", "town")
nodes = [node(name, "sites") for name in ("town", "isle", "farm")]
assert until(lambda: all(map(node_status, range(3))), 20)
serial = serial_in(harbor("region", "spare-key", "cove", "spare.key"))
app("operator", "--region", "cove/region.plan", "publish")
assert until(lambda: all(node_status(i)["plan_serial"] == serial for i in range(3)), 60)

time.sleep(2)
branch = serial_in(harbor("region", "spare-key", "backup", "other.key"))
shutil.copy("backup/region.plan", "sites/nodes/isle")
nodes[1].send_signal(signal.SIGHUP)
assert until(lambda: "nothing has changed" in open("isle.log").read(), 20)
if CONTROL:
    shutil.copy("cove/region.plan", "sites/nodes/isle")
kill(nodes[1])
nodes[1] = node("isle", "sites")
assert until(lambda: node_status(1), 20)
at_start = node_status(1)["plan_serial"]

time.sleep(3)  # A serial is the time of its signing.
harbor("region", "revoke", "cove.toml", "farm")
serial = serial_in(harbor("region", "sign", "cove.toml", "cove"))
app("operator", "--region", "cove/region.plan", "publish")
is_taken = until(lambda: node_status(1)["plan_serial"] == serial, 60)
status = node_status(1)
finish(
    at_start != branch and is_taken,
    "isle refuses the branch at its start too, and takes up the revocation",
    f"it started on the refused plan: {at_start == branch}; it took up the revocation: {is_taken}; "
    f"links up: {[it['peer'] for it in status['node']['links'] if it['up']]}; problems: {status['problems']}",
)
