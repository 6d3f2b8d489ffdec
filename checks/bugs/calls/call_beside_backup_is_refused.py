"""Ana's app was last run before the plan had a desk. She has left `harbor app backup` at its prompt for 8 s, and calls for help in another terminal.
Her gateway is up, and has the new plan. Right: the call is made. (CONTROL: no backup runs.)"""

import subprocess
import time

from apps import app, resident
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, spawn

region(gateway("quay", 0))
resident("ana", "quay")
harbor("region", "desk", "cove.toml", "maria", resident("maria", "quay"))
sign()
start_node("quay", 0, within_s=30)
if not CONTROL:
    spawn("backup", "app", "--folder", "ana", "backup", "ana.backup", stdin=subprocess.PIPE)
time.sleep(8)
done = app("ana", "call", "The roof is off", "--until", "saved", must=False)
finish(done.returncode == 0, "the call is saved", f"exit code {done.returncode}, {done.stderr!r}")
