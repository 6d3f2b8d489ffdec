"""A stolen node was revoked and reinstated with a new key. Then the operator's folder is restored from an older backup, and given the newest plan
from a node. The next signing must not trust the stolen key again."""

import shutil
import time

from apps import app, resident
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, kill, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
resident("operator", "town")
shutil.copytree("cove", "backup"), shutil.copytree("cove/nodes", "stolen/nodes")
whole = open("cove.toml").read()
harbor("region", "revoke", "cove.toml", "isle"), harbor("region", "sign", "cove.toml", "cove")
open("cove.toml", "w").write(whole)
harbor("region", "keys", "cove.toml", "cove"), harbor("region", "sign", "cove.toml", "cove")
shutil.copytree("cove/nodes", "sites/nodes")
_, isle = node("town", "sites"), node("isle", "sites")


def is_up():
    return all(it["up"] for it in node_status(0)["node"]["links"])


assert until(lambda: node_status(0) and node_status(1) and is_up(), 15)

folder = "cove" if CONTROL else "backup"
shutil.copy("sites/nodes/town/data/spare/region.plan", folder + "/region.plan")
signed = harbor("region", "sign", "cove.toml", folder, must=False)
if signed.returncode != 0:
    assert not CONTROL and "isle" in signed.stderr and "--keep" in signed.stderr, signed.stderr
    signed = harbor("region", "sign", "cove.toml", folder, "--keep", "isle")
serial = int(signed.stdout.split()[2].rstrip("."))
app("operator", "--region", folder + "/region.plan", "publish")
assert until(lambda: node_status(0)["plan_serial"] == serial, 40)
time.sleep(10)
is_real_up = is_up()
kill(isle)
assert until(lambda: not is_up(), 15)
node("isle", "stolen")
is_stolen_up = until(is_up, 20)
finish(
    is_real_up and not is_stolen_up,
    "the real node keeps its link, and the stolen one is refused",
    f"the real node's link is up: {is_real_up}; the stolen node's: {is_stolen_up}",
)
