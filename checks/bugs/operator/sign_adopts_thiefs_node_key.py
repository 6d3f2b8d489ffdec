"""A thief has the operator's laptop, and renews a node's key. The operator takes the network to be ahead of their folder, copies its plan in and signs. Then they
learn of the theft, and overrule it. Right: the real node's key is trusted, and the thief's is not. (Control: they don't sign first.)"""

import shutil

from regions import gateway, link, region
from rig import CONTROL, finish, harbor
from thieves import is_trusted, sign_in

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
harbor("region", "spare-key", "cove", "spare.key")
shutil.copytree("cove", "thief"), shutil.copytree("cove", "real")
harbor("region", "keys", "cove.toml", "thief", "--renew", "isle"), sign_in("thief")
shutil.copy("thief/region.plan", "cove/region.plan")
if not CONTROL:
    sign_in("cove", must=False)
harbor("region", "replace-key", "cove", "--spare", "spare.key", "--overrule"), sign_in("cove")
real, thiefs = is_trusted("real"), is_trusted("thief")
finish(real and not thiefs, "only the real key is trusted", f"the real one: {real}; the thief's: {thiefs}")
