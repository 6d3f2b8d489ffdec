"""Reads of the file that holds Ana's photo hang, as on a dying card: first while its gateway runs, and then as it starts. Both times an emergency must pass it, and
the photo must arrive once the card answers. In the control no read hangs. Needs strace."""

import glob
import os
import signal
import subprocess
import time

from apps import app, lines, page, resident
from nodes import node, node_status
from regions import gateway, region
from rig import CHILDREN, CONTROL, HARBOR, finish, kill, stop, until

region(gateway("quay", 0))
ana, ben, cai = (resident(who, "quay") for who in ("ana", "ben", "cai"))
quay = node("quay")
open("roof.bin", "wb").write(os.urandom(3_000_000))
app("ana", "send", "--to", ben, "--file", "roof.bin", "--until", "saved")
file = os.path.abspath(max(glob.glob("cove/nodes/quay/data/*.log"), key=os.path.getsize))
hang = ["-e", "inject=preadv2:error=EAGAIN", "-e", "inject=pread64:delay_enter=600s"]
STRACE = ["strace", "-f", "-qq", "-o", "/dev/null", "-P", file, "-e", "trace=pread64,preadv2"]
STRACE += [] if CONTROL else hang


def tracer() -> int:
    return int(open(f"/proc/{quay.pid}/status").read().split("TracerPid:")[1].split()[0])


def end_hang() -> None:
    assert (pid := tracer())
    os.kill(pid, signal.SIGKILL)


def passes(text: str) -> bool:
    app(
        "cai", "send", "--to", ben, "--emergency", text, "--until", "delivered", "--timeout-s", 60, must=False
    )
    return any(m["text"] == text for m in lines("ben", "list", cai))


CHILDREN.append(subprocess.Popen([*STRACE, "-p", str(quay.pid)]))
assert until(tracer, 30)
phone = page("ben", 1)
time.sleep(5)
while_running = passes("The water is rising")
stop(phone)
end_hang()
kill(quay)
with open("quay.log", "a") as log:
    quay = subprocess.Popen([*STRACE, "-D", HARBOR, "node", "cove/nodes/quay/node.toml"], stderr=log)
CHILDREN.append(quay)
page("ben", 1)
at_start = passes("It is at the door")
end_hang()
has_photo = until(lambda: any(m["state"] == "received" for m in lines("ben", "list", ana)), 90)
finish(
    while_running and at_start and has_photo,
    "both emergencies pass, and then the photo",
    f"while it runs: {while_running}; at its start: {at_start}; the photo: {bool(has_photo)}; {node_status(0)}",
)
