"""The operator makes a spare key. Her laptop is stolen, and its folder is used to list another dispatcher and alerter. She has no backup, and follows
"If the key is lost" in plans.md: she copies a node's plan into a new folder, runs `replace-key --spare`, and publishes.
Right, by that section: only the keys that the spare lists are kept. (CONTROL: she adds --overrule.)"""

import os
import shutil
import time

from apps import app, publish, resident
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor

region(gateway("quay", 0))
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree("cove", "pi"), start_node("quay", 0, 60, "pi"), resident("ola", "quay")
card = resident("stranger", "quay")
for role in ("desk", "alerter"):
    harbor("region", role, "cove.toml", "stranger", card)
sign(), publish("stranger"), time.sleep(20)

os.mkdir("new"), shutil.copy("pi/nodes/quay/data/spare/region.plan", "new")
said = harbor("region", "replace-key", "new", "--spare", "spare.key", *["--overrule"] * CONTROL)
assert 'it leaves out the key of the desk "stranger"' in said.stderr and "--keep NAME" in said.stderr
assert CONTROL or "`harbor region recover` with --destroyed" in said.stderr
app("ola", "--region", "new/region.plan", "publish"), time.sleep(20)
app("ola", "call", "--until", "saved", "--timeout-s", 10, "We are on the roof", must=False)
read = app("stranger", "calls", must=False).stdout
finish(
    "on the roof" not in read,
    "a key that the spare doesn't list reads no call",
    f"the stranger's app reads it; `replace-key` said {said.stdout + said.stderr}",
)
