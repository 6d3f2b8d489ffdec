"""Quay has no link, so its second folder guards its mail. The operator raises its `storage_mib` from 16 to 256 and reloads it, as the manual allows with no restart.
Ana saves a photo of 2 MB for Ben and closes her app. Quay's data folder is then wiped, and its second folder is left alone. Ben must still be shown the photo.
In the control Quay is restarted after the new plan."""

import os
import shutil
import signal
import time
from pathlib import Path

from apps import app, lines, resident
from nodes import node_counts, start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, kill, stop, until

region(gateway("quay", 0, storage_mib=16))
quay = start_node("quay", 0, 30)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
text = open("cove.toml").read()
open("cove.toml", "w").write(text.replace("storage_mib = 16", "storage_mib = 256"))
sign()
quay.send_signal(signal.SIGHUP)
assert until(lambda: node_counts()["store"]["quota_bytes"] == 256 << 20, 60)
if CONTROL:
    stop(quay)
    quay = start_node("quay", 0, 30)

open("roof.bin", "wb").write(os.urandom(2_000_000))
app("ana", "send", "--to", ben, "--file", "roof.bin")
time.sleep(75)
copied = sum(it.stat().st_size for it in Path("cove/nodes/quay/node.second").rglob("*") if it.is_file())
counts = node_counts()["counts"]
kill(quay)
shutil.rmtree("cove/nodes/quay/data")
start_node("quay", 0, 30)
is_shown = until(
    lambda: time.sleep(2) or any(it["state"] == "received" for it in lines("ben", "list", ana)), 60
)
finish(
    is_shown,
    "the saved photo outlives the data folder",
    f"shown={is_shown}; before the wipe the second folder had {copied} B, and the node's counts were {counts}",
)
