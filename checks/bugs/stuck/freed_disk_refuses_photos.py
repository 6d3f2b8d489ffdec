"""Another program's log keeps a gateway's disk full for 15 s, and Ana sends Ben, who is away, a photo meanwhile. The log is then deleted, which leaves 30 MB free.
The photo must be saved within 60 s. In the control the log is deleted after 2 s. Needs unshare, mount and ip."""

import contextlib
import os
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from folders import DATA, mount
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0, storage_mib=16))
os.makedirs(DATA, exist_ok=True)
mount("-t", "tmpfs", "-o", "size=32m", "card", DATA)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
node("quay"), page("ana", 0)
assert send("ana", ben, "I'll send you the roof", "saved")
time.sleep(5)
open("roof.bin", "wb").write(os.urandom(1_000_000))


def fill() -> None:
    with contextlib.suppress(OSError), open(DATA + "/other.log", "ab", buffering=0) as log:
        while True:
            log.write(bytes(1 << 16))


fill()
app("ana", "send", "--to", ben, "--file", "roof.bin", "--until", "saved", "--timeout-s", 1, must=False)
until(fill, 2 if CONTROL else 15)
os.remove(DATA + "/other.log")
finish(
    until(lambda: lines("ana", "list", ben)[-1]["state"] == "saved", 60),
    "the photo is saved within 60 s of the disk's being freed",
    f"Ana's states are {[it['state'] for it in lines('ana', 'list', ben)]}, and the node's problems {node_status(0)['problems']}",
)
