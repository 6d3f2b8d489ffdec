"""A thief has listed a desk. The operator copies the network's plan in, and runs `replace-key`, which warns of that desk. So they run it again with
`--overrule`, as the manual says for a thief's plan. Right: the thief's desk is left out, or the command names it. (Control: only the second command is run.)"""

import shutil
import time

from apps import lines, resident, take_plan
from regions import gateway, region
from rig import CONTROL, finish, harbor


def list_desk(name, folder):
    harbor("region", "desk", folder + ".toml", name, resident(name, "hall"))
    time.sleep(1.1)
    harbor("region", "sign", folder + ".toml", folder)


region(gateway("hall", 0))
list_desk("maria", "cove")
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree("cove", "thief"), shutil.copy("cove.toml", "thief.toml")
list_desk("mallory", "thief")
shutil.copy("thief/region.plan", "cove/region.plan")
if not CONTROL:
    assert "mallory" in harbor("region", "replace-key", "cove", "--spare", "spare.key").stderr
done = harbor("region", "replace-key", "cove", "--spare", "spare.key", "--overrule", must=False)
take_plan("mallory")
is_desk = lines("mallory", "status")[0]["me"]["is_desk"]
said = done.stdout + done.stderr
finish(
    not is_desk or "mallory" in said,
    "the thief's desk is left out, or named",
    f"is_desk={is_desk}, and the command gives {done.returncode, said}",
)
