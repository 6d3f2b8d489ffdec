"""A gateway's store is so full that it refuses every new text. `watch --once` or `status` must say that something is wrong."""

import os
import time

from apps import app, resident, send
from nodes import node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish, harbor

region(gateway("town", 0, storage_mib=64 if CONTROL else 0.5))
start_node("town", 0, within_s=10)


def text():
    return os.urandom(3000).hex()


for i in range(16):  # Each pair is a sender and somebody whose phone is off.
    absent, _ = resident(f"absent{i}", "town"), resident(f"sender{i}", "town")
    for _ in range(12):
        if not send(f"sender{i}", absent, text(), "saved", 5):
            break
ben, _ = resident("ben", "town"), resident("ana", "town")
for size in 1000, 100, 10:
    for _ in range(0 if CONTROL else 40):
        if not send("ana", ben, text()[:size], "saved", 5):
            break
resident("cy", "town")
is_refused = (
    app("cy", "send", "--to", ben, "Are you safe? Come to the school if you can.", must=False).returncode == 4
)
time.sleep(70)  # A node reports once a minute.
watch, status = harbor("watch", "cove", "--once", must=False), node_status(0)
is_told = watch.returncode == 1 or bool(status["problems"])
finish(
    is_told == is_refused,
    "a gateway that refuses a newcomer's short text is not called well",
    f"refused: {is_refused}; watch exits {watch.returncode}: {watch.stdout} problems: {status['problems']}, store: {status['node']['store']}",
)
