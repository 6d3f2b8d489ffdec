"""The operator backs the folder up when `keys` says so, before the first plan. A thief takes the laptop, and renews a node's key. The operator restores the
backup, copies the network's plan in and signs, as the manual says, and then overrules the thief. Right: the thief's node key is not trusted.
(CONTROL: the backup is made after the first plan.)"""

import shutil

from regions import gateway, link
from rig import CONTROL, finish, harbor
from thieves import is_trusted, sign_in

open("cove.toml", "w").write(
    'name = "cove"\n' + gateway("town", 0) + gateway("isle", 1) + link("isle", "town")
)
harbor("region", "keys", "cove.toml", "real")
if CONTROL:
    sign_in("real")
shutil.copytree("real", "cove")
sign_in("real"), harbor("region", "spare-key", "real", "spare.key")
shutil.copytree("real", "thief")
harbor("region", "keys", "cove.toml", "thief", "--renew", "isle"), sign_in("thief")
shutil.copy("thief/region.plan", "cove/region.plan")
harbor("region", "keys", "cove.toml", "cove")
code = sign_in("cove", must=False).returncode
harbor("region", "replace-key", "cove", "--spare", "spare.key", "--overrule")
harbor("region", "keys", "cove.toml", "cove"), sign_in("cove")
real, thiefs = is_trusted("real"), is_trusted("thief")
finish(
    not thiefs,
    "the thief's key is not trusted",
    f"sign exited with {code}; the real key is trusted: {real}; the thief's: {thiefs}",
)
