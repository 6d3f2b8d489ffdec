"""A plan that revokes a node is signed 65,536 s (18 h 12 min 16 s) after the last, or a multiple of that, and has reached no node.
`watch --once` must say that they lack it. In the control it is signed a second later. Needs libfaketime."""

import shutil
import time

from clocks import wrong_clock
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
shutil.copytree("cove/nodes", "sites/nodes")
node("town", "sites"), node("isle", "sites")
assert until(lambda: harbor("watch", "cove", "--once", must=False).returncode == 0, 90)
old = node_status(0)["plan_serial"]
harbor("region", "revoke", "cove.toml", "isle")
later = {**wrong_clock(time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(old + 65536 + CONTROL))), "TZ": "UTC"}
assert (
    int(harbor("region", "sign", "cove.toml", "cove", env=later).stdout.split()[2].rstrip("."))
    == old + 65536 + CONTROL
)
done = harbor("watch", "cove", "--once", must=False)
finish(done.returncode == 1, "exit 1, as town still trusts isle", f"exit {done.returncode}: {done.stdout}")
