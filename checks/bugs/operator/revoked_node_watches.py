"""A node is stolen, and the plan that revokes it is published. `watch` with its key file must get no report from a gateway.
In the control the plan revokes nobody, and it gets them."""

import shutil
import time

from apps import app, resident
from nodes import node, node_status
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, harbor, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
shutil.copytree("cove/nodes", "sites/nodes")
node("town", "sites"), resident("operator", "town")


def watch(folder):
    return harbor("watch", folder, f"127.0.0.1:{BASE + 1}", "--once", must=False)


assert until(lambda: "as town knows it" in watch("sites/nodes/isle").stdout, 60)
if not CONTROL:
    harbor("region", "revoke", "cove.toml", "isle")
time.sleep(1.1)
serial = node_status(0)["plan_serial"]
harbor("region", "sign", "cove.toml", "cove")
app("operator", "--region", "cove/region.plan", "publish")
assert until(lambda: (node_status(0) or {}).get("plan_serial", 0) > serial, 90)
assert until(lambda: "as town knows it" in watch("cove").stdout, 60)
done = watch("sites/nodes/isle")
finish(
    "as town knows it" in done.stdout
    if CONTROL
    else not done.stdout and "doesn't trust this key" in done.stderr,
    "only a trusted key gets reports",
    f"exit {done.returncode}: {done.stdout} {done.stderr}",
)
