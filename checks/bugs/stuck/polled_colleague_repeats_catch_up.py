"""Dev's app runs only when a script polls `calls`. Maria restores a backup, attaches, and goes home. Each time that her node repeats her question, Dev's app
sends her all the calls anew. Right: her gateway's store stops growing. (CONTROL: Dev's app stays open.)"""

import os
import shutil
import time

from desks import attach
from rig import app, finish, gateway, harbor, lines, node, node_status, region, resident

PASSPHRASE = "four words at least\n"
CALLS = 40


def poll(seconds: int) -> int:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        lines("dev", "calls")
        time.sleep(5)
    return int(node_status(0)["node"]["store"]["bundles"])


region(gateway("hall", 0))
for name in ("maria", "dev"):
    harbor("region", "desk", "cove.toml", name, resident(name, "hall"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
for name in ("maria", "dev"):
    app(name, "--region", "cove/region.plan", "card")
node("hall")
maria, dev = attach("maria", 0), attach("dev", 1)
app("maria", "backup", "backup", input=PASSPHRASE)
for number in range(CALLS):
    resident(f"caller{number}", "hall")
    app(f"caller{number}", "call", f"Help at number {number}")
    app("maria", "mark", "closed", lines("maria", "calls")[0]["id"])
time.sleep(3)
dev.terminate(), dev.wait()
maria.kill(), maria.wait()
shutil.rmtree("maria")
app("maria", "restore", "backup", input=PASSPHRASE)
maria = attach("maria", 2)
time.sleep(3)
maria.terminate(), maria.wait()
if os.environ.get("CONTROL"):
    attach("dev", 3)
counts = [poll(60) for _ in range(3)]
finish(
    counts[-1] - counts[0] < 3 * CALLS, "the store stops growing", f"minute by minute it has {counts} bundles"
)
