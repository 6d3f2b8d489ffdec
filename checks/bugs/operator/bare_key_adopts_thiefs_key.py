"""The operator has kept only the operator's key. A thief takes the laptop, and renews a node's key. The operator puts the key and the network's plan in a
new folder and signs, with no word about that node. Right: `sign` asks before it vouches for that key. (CONTROL: the whole folder was kept.)"""

import os
import shutil

from regions import gateway, link
from rig import CONTROL, finish, harbor
from thieves import sign_in

open("cove.toml", "w").write(
    'name = "cove"\n' + gateway("town", 0) + gateway("isle", 1) + link("isle", "town")
)
harbor("region", "keys", "cove.toml", "real"), sign_in("real")
if CONTROL:
    shutil.copytree("real", "cove")
else:
    os.mkdir("cove")
    shutil.copy("real/operator.key", "cove")
shutil.copytree("real", "thief")
harbor("region", "keys", "cove.toml", "thief", "--renew", "isle"), sign_in("thief")
shutil.copy("thief/region.plan", "cove/region.plan")
signed = sign_in("cove", must=False)
finish(
    signed.returncode != 0 and "isle" in signed.stderr,
    "sign asks about the isle's key before it signs",
    f"it exited with {signed.returncode}: {(signed.stdout + signed.stderr)!r}",
)
