"""Ana saves a photo of 2 MB for Ben at a gateway of 16 MiB, and one byte of it rots on the disk. She submits it again, and it is delivered and released,
so the gateway holds nothing of hers. Cy's video for a phone that is off then makes the store 42% full. Ana's short text must be delivered, and not refused.
In the control no byte rots."""

import os
import time
from pathlib import Path

from apps import app, lines, page, resident
from nodes import node_counts, start_node
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0, storage_mib=16))
start_node("quay", 0, 30)
ana, ben, cy, zoe = (resident(who, "quay") for who in ("ana", "ben", "cy", "zoe"))
page("ana", 0)
open("photo.bin", "wb").write(os.urandom(2_000_000))
app("ana", "send", "--to", ben, "--file", "photo.bin")
time.sleep(5)
if not CONTROL:
    with open(
        max(Path("cove/nodes/quay/data").glob("*.log"), key=lambda it: it.stat().st_size), "r+b"
    ) as log:
        byte = os.pread(log.fileno(), 1, 1_000_000)[0]
        os.pwrite(log.fileno(), bytes([byte ^ 1]), 1_000_000)
page("ben", 1)
assert until(lambda: lines("ana", "list", ben)[0]["state"] == "delivered", 120)
assert until(lambda: node_counts()["store"]["live_bytes"] < 100_000, 60)

open("video.bin", "wb").write(os.urandom(7_000_000))
app("cy", "send", "--to", zoe, "--file", "video.bin")
time.sleep(35)
done = app("ana", "send", "--to", ben, "--until", "delivered", "The road is open", must=False)
store = node_counts()["store"]
finish(
    done.returncode == 0,
    "a sender who holds nothing has her text delivered",
    f"exit code {done.returncode} {done.stderr}; the store is {100 * store['live_bytes'] // store['quota_bytes']}% full, with {store['bundles']} bundle",
)
