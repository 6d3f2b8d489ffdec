"""A gateway is full, so the operator raises its `storage_mib`, signs the plan, and the node takes it up on SIGHUP. It should
then take mail, or list that it needs a restart. In the control it is restarted."""

import json
import os
import signal
import time

from apps import app, resident
from nodes import node, node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish, harbor, kill, until

region(gateway("quay", 0, storage_mib=4))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
quay = start_node("quay", 0, within_s=10)
open("photo.bin", "wb").write(os.urandom(3_000_000))


def photo():
    return app("ana", "send", "--to", ben, "--file", "photo.bin", "--until", "saved", must=False).returncode


assert photo() == 4
serial = node_status(0)["plan_serial"]
time.sleep(2)
text = open("cove.toml").read().replace("storage_mib = 4", "storage_mib = 400")
open("cove.toml", "w").write(text)
told = harbor("region", "sign", "cove.toml", "cove")
quay.send_signal(signal.SIGHUP)
if CONTROL:
    kill(quay), node("quay")
assert until(lambda: (node_status(0) or {"plan_serial": 0})["plan_serial"] > serial, 30)
time.sleep(20)
code, status = photo(), node_status(0)
is_told = "restart" in (told.stdout + told.stderr + json.dumps(status["problems"])).lower()
finish(
    code == 0 or is_told,
    "the photo is saved, or the operator is told to restart the node",
    f"exit code {code}; the node has the new plan, a quota of {status['node']['store']['quota_bytes'] >> 20} MiB and problems {status['problems']}",
)
