"""The operator makes a spare key. Her laptop is stolen, and its folder is used to list an alerter, who issues a false order, and then to take him off the list again. She has no backup, and follows
"If the key is lost" in plans.md. Right: only the keys that the spare lists are kept, so the false order isn't in force. (CONTROL: he is left on the list.)"""

import os
import shutil
import time

from apps import app, publish, resident
from nodes import start_node
from office import in_force
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor

region(gateway("quay", 0))
harbor("region", "spare-key", "cove", "spare.key")
(
    shutil.copytree("cove", "pi"),
    start_node("quay", 0, 60, "pi"),
    resident("ola", "quay"),
    shutil.copy("cove.toml", "own.toml"),
)
harbor("region", "alerter", "cove.toml", "stranger", resident("stranger", "quay"))
sign(), publish("stranger"), time.sleep(18)
app("stranger", "alert", "send", "Leave your houses")
if not CONTROL:
    shutil.copy("own.toml", "cove.toml"), sign(), publish("stranger"), time.sleep(18)
os.mkdir("new"), shutil.copy("pi/nodes/quay/data/spare/region.plan", "new")
said = harbor("region", "replace-key", "new", "--spare", "spare.key")
app("ola", "--region", "new/region.plan", "publish"), time.sleep(18)
sounding = in_force("ola")
finish(
    not sounding,
    "the stranger's alert is void",
    f"in force: {sounding}; `replace-key` said {said.stdout + said.stderr}",
)
