"""Isle has no links. The operator backs up its folder. She revokes the alerter Olga, copies that plan to Isle and reloads it. Ana writes to Ben. Its data folder is then lost, and she copies the whole backup into the node's folder.
Its mail survives. Right: so does its newest plan, and Olga's alert doesn't sound. (CONTROL: the plan was published instead of copied.)"""

import shutil
import signal
import subprocess
import time

from apps import app, friends, publish, resident, send, take_plan
from listings import talk
from nodes import node_status, start_node
from office import in_force
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, stop, until

region(gateway("isle", 0))
harbor("region", "alerter", "cove.toml", "olga", resident("olga", "isle"))
sign(), take_plan("olga")
shutil.copytree("cove/nodes", "installed/nodes")
ana, ben = friends("isle", "isle")
stop(start_node("isle", 0, 30, of="installed"))
subprocess.run(["cp", "-a", "installed/nodes/isle", "backup"], check=True)
isle = start_node("isle", 0, 30, of="installed")
old = node_status(0)["plan_serial"]
harbor("region", "revoke", "cove.toml", "olga", "--alerter"), sign()
if CONTROL:
    publish("ana")
else:
    shutil.copy("cove/region.plan", "installed/nodes/isle"), isle.send_signal(signal.SIGHUP)
assert until(lambda: node_status(0)["plan_serial"] > old, 60)
assert send("ana", ben, "Hello", "saved")
time.sleep(5), stop(isle)
shutil.rmtree("installed/nodes/isle/data")
subprocess.run(["cp", "-a", "backup/.", "installed/nodes/isle"], check=True)
start_node("isle", 0, 30, of="installed"), time.sleep(20)
app("olga", "alert", "send", "Leave your houses", must=False)
sounding, status = in_force("ben"), node_status(0)
finish(
    not sounding and status["plan_serial"] > old,
    "Isle runs the newer plan, and the revoked key's alert doesn't sound",
    f"back on the older plan: {status['plan_serial'] == old}; problems: {status['problems']}; Ben has {talk('ben', ana)} and the alerts {sounding}",
)
