"""Olga gets a new card after she has cancelled Maria's tsunami warning. The operator then loses her folder, and follows "If the key is lost" in plans.md, with `--keep olga`.
Nobody is revoked, and there is no thief. Right: the warning stays cancelled. (CONTROL: Olga keeps her first card.)"""

import os
import shutil
import time

from apps import app, lines, publish, resident, take_plan
from nodes import start_node
from office import in_force
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor

region(gateway("hall", 0))
for name in "maria", "olga":
    harbor("region", "alerter", "cove.toml", name, resident(name, "hall"))
sign(), harbor("region", "spare-key", "cove", "spare.key"), take_plan("maria", "olga")
shutil.copytree("cove", "pi"), start_node("hall", 0, 60, "pi"), resident("ana", "hall")
thread = lines("maria", "alert", "send", "Tsunami: go to high ground")[0]["thread"]
assert in_force("ana") and in_force("olga")
app("olga", "alert", "cancel", thread)
if not CONTROL:
    harbor("region", "alerter", "cove.toml", "olga", resident("laptop", "hall"))
sign(), publish("ana"), time.sleep(18)
assert not in_force("ana")
os.mkdir("new"), shutil.copy("pi/nodes/hall/data/spare/region.plan", "new")
said = harbor(
    "region", "replace-key", "new", "--spare", "spare.key", *([] if CONTROL else ["--keep", "olga"])
)
app("ana", "--region", "new/region.plan", "publish"), time.sleep(18)
sounding = in_force("ana")
finish(
    not sounding,
    "the cancelled warning stays cancelled",
    f"in force: {sounding}; `replace-key` said {said.stdout + said.stderr}",
)
