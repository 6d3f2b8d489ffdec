"""A gateway's card is sound but slow: each sync takes 0.6 s. The node saves 20 photos on it, and is restarted. It should take up its store again, however long
that takes, and hand the photos over. In the control it holds 4 photos. Needs strace, which delays the syncs."""

import os
import subprocess
import time

from apps import app, lines, page, resident
from nodes import node_status
from regions import gateway, region
from rig import CHILDREN, CONTROL, HARBOR, finish, stop, until

region(gateway("quay", 0, storage_mib=4))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
count = 4 if CONTROL else 20


def start():
    slow = [
        "strace",
        "-f",
        "-qq",
        "-D",
        "--seccomp-bpf",
        "-o",
        "/dev/null",
        "-e",
        "trace=fdatasync",
        "-e",
        "inject=fdatasync:delay_enter=600ms",
    ]
    log = open("quay.log", "a")
    CHILDREN.append(
        child := subprocess.Popen(
            [*slow, HARBOR, "node", "cove/nodes/quay/node.toml"], stdout=log, stderr=log
        )
    )
    assert until(lambda: node_status(0), 60)
    return child


quay, phone = start(), page("ana", 0)
for _ in range(count):  # Each takes one of the store's files.
    open("photo.jpg", "wb").write(os.urandom(70_000))
    app("ana", "send", "--to", ben, "--file", "photo.jpg", "--timeout-s", 60)
assert not node_status(0)["problems"]
for each in phone, quay:
    stop(each)
quay = start()
page("ben", 1)


def got():
    return sum(m["state"] == "received" for m in lines("ben", "list", ana))


is_shown = until(lambda: got() == count or time.sleep(1), 100)
print(open("quay.log").read())
status = until(lambda: node_status(0), 30)
finish(
    is_shown,
    f"Ben gets the {count} saved photos within 100 s of the restart",
    f"{got()}; exit code {quay.poll()}; problems {status and status['problems']}",
)
