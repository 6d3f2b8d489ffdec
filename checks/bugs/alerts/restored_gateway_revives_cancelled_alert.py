"""A gateway with no links is backed up while an order to leave is in force. Maria cancels that and issues another warning, by commands, so her app is then
closed. The gateway's data folder is lost, and the operator restores the backup. Its second folder is whole. Nia then opens her app.
Right: she has the new warning, and not the cancelled order. (CONTROL: the backup is copied over a data folder that was not lost.)"""

import shutil
import subprocess
import time

from apps import app, lines
from nodes import start_node
from office import county, in_force
from regions import gateway
from rig import CONTROL, finish, stop

DATA = "cove/nodes/quay/data"

county("quay", gateway("quay", 0))
quay = start_node("quay", 0, 30)
order = lines("desk", "alert", "send", "Leave by the coast road")[0]["thread"]
stop(quay), subprocess.run(["cp", "-a", DATA, "backup"], check=True)
quay = start_node("quay", 0, 30)
app("desk", "alert", "cancel", order), app("desk", "alert", "send", "The coast road is gone")
time.sleep(5), stop(quay)
if not CONTROL:
    shutil.rmtree(DATA)
subprocess.run(["cp", "-a", "backup/.", DATA], check=True)
start_node("quay", 0, 30), time.sleep(20)
got = in_force("nia")
finish(got == ["The coast road is gone"], "only the new warning is in force", got)
