"""The operator adds 400 nodes and revokes one, and publishes that plan at a gateway whose link is down. Five seconds after `publish`
has said that the gateway has it, the gateway loses power. In the control, the plan only revokes.
Needs unshare and ip."""

import shutil
import time

import isolated  # noqa: F401
from apps import app, page, resident
from nodes import node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, kill, spawn, until

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
shutil.copytree("cove/nodes/quay", "installed")
resident("operator", "quay")
quay = spawn("quay", "node", "installed/node.toml")
assert until(lambda: node_status(0), 10)
if not CONTROL:
    with open("cove.toml", "a") as file:
        file.writelines(
            gateway(f"mast{n}", 2 + n / 10, address=None, apps=None, status=None) for n in range(400)
        )
harbor("region", "revoke", "cove.toml", "hill")
harbor("region", "keys", "cove.toml", "cove")
serial = int(
    harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable").stdout.split()[2].rstrip(".")
)
said = app("operator", "--region", "cove/region.plan", "publish").stdout
time.sleep(5)
kill(quay)
spawn("quay", "node", "installed/node.toml"), page("operator", 0)
assert until(lambda: node_status(0), 10)
is_taken = until(lambda: node_status(0)["plan_serial"] == serial, 45)
finish(
    is_taken,
    f"the gateway runs plan {serial}",
    f"publish said: {said} 45 s after the restart it runs {node_status(0)['plan_serial']}, "
    f"and the newest that it holds is {node_status(0)['node']['bulletins']['newest_plan']}",
)
