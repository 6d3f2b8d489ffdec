"""One plan that nodes and apps rightly refuse is published, and is then mended. The nodes take up the mending plan, and so must the apps.

1. The operator's folder is backed up. Plan 2 adds the node `farm`, and Ana's app gets it.
2. The operator's laptop is replaced. From the backup, plan 3 is signed and published. It lacks `farm`, so nodes and Ana's app refuse it.
3. The operator sees that in the status, gets the newest folder back, lists a desk, and publishes plan 4. The nodes take it up.
4. Ana's app must get plan 4, and so be able to call.
In the control, plan 3 is not published."""

import shutil
import time

from apps import app, lines, page, resident
from nodes import node_status, start_node
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, stop, until


def sign(name):
    time.sleep(1.1)  # A serial is the time of its signing.
    harbor("region", "keys", name + ".toml", name)
    return int(harbor("region", "sign", name + ".toml", name).stdout.split()[2].rstrip("."))


def plan_of(who):
    return lines(who, "status")[0]["plan"]


region(gateway("town", 0))
shutil.copytree(
    "cove/nodes", "sites/nodes"
)  # Each node has its own machine, and so its own copy of its files.
shutil.copytree("cove", "backup"), shutil.copy("cove.toml", "backup.toml")
resident("operator", "town"), resident("new-laptop", "town", "backup"), resident("ana", "town")
desk = resident("desk", "town")
start_node("town", 0, within_s=20, of="sites")
phone = page("ana", 0)
open("cove.toml", "a").write(gateway("farm", 1) + link("farm", "town"))
serial = sign("cove")
app("operator", "--region", "cove/region.plan", "publish")
assert until(lambda: node_status(0)["plan_serial"] == serial == plan_of("ana"), 60)

if not CONTROL:
    sign("backup")
    if app("new-laptop", "--region", "backup/region.plan", "publish", must=False).returncode == 0:
        until(lambda: node_status(0)["problems"], 20)

harbor("region", "desk", "cove.toml", "Dispatch", desk)
serial = sign("cove")
app("desk", "--region", "cove/region.plan", "publish")
page("desk", 1)
assert until(lambda: node_status(0)["plan_serial"] == serial, 60)
until(lambda: plan_of("ana") == serial, 30)
stop(phone), page("ana", 2)
has_plan = until(lambda: plan_of("ana") == serial, 30)
call = app("ana", "call", "Trapped upstairs", must=False)
finish(
    has_plan and call.returncode == 0,
    "Ana's app has the gateway's plan, and her call is shown",
    f"after a restart it has plan {plan_of('ana')}, and the gateway {serial}; the call exits with {call.returncode}: {call.stderr}; "
    f"the gateway's problems: {node_status(0)['problems']}",
)
