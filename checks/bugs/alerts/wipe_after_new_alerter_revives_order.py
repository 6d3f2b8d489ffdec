"""A lone gateway gets a plan with a new alerter, who at once cancels an order and issues another. The gateway then loses its data folder.
Right: residents have only the new order. They get the cancelled one, and not the new. (CONTROL: she waits 20 s after the plan.)"""

import shutil
import time

from apps import app, lines, publish_by, resident
from listings import alerts
from nodes import start_node
from office import county, in_force
from regions import gateway, sign
from rig import CONTROL, finish, harbor, kill, until

county("quay", gateway("quay", 0))
shutil.copytree("cove/nodes", "installed/nodes")
quay = start_node("quay", 0, 30, "installed")
thread = lines("desk", "alert", "send", "Stay indoors")[0]["thread"]
harbor("region", "alerter", "cove.toml", "Dev", resident("dev", "quay"))
sign(), publish_by("dev")
time.sleep(20 if CONTROL else 0)
app("dev", "alert", "cancel", thread)
app("dev", "alert", "send", "Leave now")
time.sleep(2)
kill(quay)
shutil.rmtree("installed/nodes/quay/data")
start_node("quay", 0, 30, "installed")
is_right = until(lambda: in_force("nia") == ["Leave now"], 25)
finish(is_right, "only the new order is in force", f"Nia has {alerts('nia')}")
