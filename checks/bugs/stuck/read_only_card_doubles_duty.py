"""A gateway's card goes read-only while it has a backlog for the radio, and a restart makes it writable again, as on a Pi. Its modem must
keep to the hour's duty of 36 s. Needs strace, which fails the writes. (CONTROL: it restarts with a card that worked all along.)"""

import base64
import glob
import os
import subprocess
import time

from apps import page, resident, send
from nodes import node, node_status, start_node
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CHILDREN, CONTROL, TMP, finish, kill, until


class Metered(Air):
    """Frames wait while it is busy."""

    is_busy = False

    def write(self, fd, frame):
        until(lambda: not self.is_busy, 25), Air.write(self, fd, frame)

    def spent(self, others):
        return sum(0.04 + len(data) * 8 / 3000 for fd, data in self.frames if fd not in others)


def write(who):
    for _ in range(20):
        assert send(who, ben, base64.b64encode(os.urandom(600)).decode(), "saved")


air = Metered(BASE + 14)
region(
    gateway("quay", 0),
    modem(tcp=f"127.0.0.1:{BASE + 14}"),
    gateway("hill", 1),
    modem(tcp=f"127.0.0.1:{BASE + 14}"),
    channel("quay", "hill").replace("duty = 0.1", "duty = 0.01"),
)
resident("ana", "quay"), resident("cy", "quay")
ben = resident("ben", "hill")
node("hill")
assert until(lambda: air.modems, 10)
hill, quay = air.modems[:1], node("quay")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well", seconds=60)
air.is_busy = True
write("ana")
if not CONTROL:
    calls = "write,writev,pwrite64,ftruncate,fallocate,unlink,unlinkat,rename,renameat,renameat2"
    paths = [
        word
        for path in glob.glob(TMP + "/cove/nodes/quay/data/**", recursive=True)
        if os.path.isfile(path)
        for word in ("-P", path, "-P", os.path.relpath(path))
    ]
    fault = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            *paths,
            "-e",
            f"trace={calls}",
            "-e",
            f"inject={calls}:error=EROFS",
            "-p",
            str(quay.pid),
        ],
        stderr=subprocess.DEVNULL,
    )
    CHILDREN.insert(0, fault)
time.sleep(1)
air.is_busy = False


def rest():
    """Waits until the modem has been all but silent for 25 s."""
    before = -9
    while air.spent(hill) - before > 1:
        before = air.spent(hill)
        time.sleep(25)
    return air.spent(hill)


first, problems = rest(), [problem["part"] for problem in node_status(0)["problems"]]
kill(quay)
start_node("quay", 0, within_s=10)
write("cy")
total = rest()
finish(
    total <= 36,
    "at most 36 s on the air, which is 1% of the hour",
    f"{total:.1f} s: {first:.1f} s before the restart, with problems {problems}, and {total - first:.1f} s after it, with {node_status(0)['problems']}",
)
