"""Dev's app runs only when a script polls `calls`. Maria restores a backup, attaches, and goes home. Each time that her node repeats her question, Dev's app
sends her all the calls anew. Right: her gateway's store stops growing. (CONTROL: Dev's app stays open.)"""

import shutil
import time

from apps import app, lines, resident
from desks import appoint_desks, attach
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, finish, kill, stop

PASSPHRASE = "four words at least\n"
CALLS = 40


def poll(seconds: int) -> int:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        lines("dev", "calls")
        time.sleep(5)
    return int(node_status(0)["node"]["store"]["bundles"])


region(gateway("hall", 0))
appoint_desks({"maria": "hall", "dev": "hall"})
node("hall")
maria, dev = attach("maria", 0), attach("dev", 1)
app("maria", "backup", "backup", input=PASSPHRASE)
for number in range(CALLS):
    resident(f"caller{number}", "hall")
    app(f"caller{number}", "call", f"Help at number {number}")
    app("maria", "mark", "closed", lines("maria", "calls")[0]["id"])
time.sleep(3)
stop(dev)
kill(maria)
shutil.rmtree("maria")
app("maria", "restore", "backup", input=PASSPHRASE)
maria = attach("maria", 2)
time.sleep(3)
stop(maria)
if CONTROL:
    attach("dev", 3)
counts = [poll(60) for _ in range(3)]
finish(
    counts[-1] - counts[0] < 3 * CALLS, "the store stops growing", f"minute by minute it has {counts} bundles"
)
