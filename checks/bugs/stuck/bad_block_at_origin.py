"""Ana's photo is saved at quay while hill is off. The one file that holds it then gives an error at each read, as a bad block does, and the rest of the card
works. Hill starts. Ana's app has been attached all along and has the photo, so it should arrive. Needs strace. (CONTROL: the file reads, with wrong bytes.)"""

import glob
import os
import subprocess
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status, start_node
from regions import gateway, link, region
from rig import CHILDREN, CONTROL, finish, until

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
ana, ben = resident("ana", "quay"), resident("ben", "hill")
quay, _ = node("quay"), page("ana", 0)
open("roof.bin", "wb").write(os.urandom(3_000_000))
app("ana", "send", "--to", ben, "--file", "roof.bin", "--until", "saved")
file = os.path.abspath(max(glob.glob("cove/nodes/quay/data/*.log"), key=os.path.getsize))
if CONTROL:
    with open(file, "r+b") as rotten:
        rotten.seek(4096), rotten.write(bytes(4096))
else:
    CHILDREN.append(
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-p",
                str(quay.pid),
                "-P",
                file,
                "-e",
                "trace=pread64,preadv2",
                "-e",
                "inject=pread64,preadv2:error=EIO",
                "-o",
                "reads",
            ],
            stderr=subprocess.DEVNULL,
        )
    )
    assert until(lambda: "TracerPid:\t0" not in open(f"/proc/{quay.pid}/status").read(), 10)
start_node("hill", 1, within_s=30)
page("ben", 1)
assert send("ana", ben, "Did you get it?", seconds=90)


def state():
    return lines("ana", "list", ben)[0]["state"]


until(lambda: state() == "delivered" or time.sleep(2), 150)
status = node_status(0)
finish(
    state() == "delivered",
    "the saved photo is delivered within 150 s",
    f"it is {state()!r}; quay drops {status['node']['drops']}, and has problems {status['problems']}",
)
