"""A link is planned with a delay of 2.1 s each way, and has just that. It must carry an emergency, or the region must be refused.
Needs unshare, ip, nft and /dev/net/tun. (CONTROL: the delay is 0.6 s.)"""

import os
import subprocess
import sys

if not os.environ.get("HR_ISOLATED"):
    os.execvpe("unshare", ["unshare", "-rn", sys.executable, *sys.argv], {**os.environ, "HR_ISOLATED": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
import time

from line import Wire, pin_apps
from rig import finish, harbor, lines, node, node_status, page, region, resident, send, until

CONTROL = bool(os.environ.get("CONTROL"))


wire = Wire(256_000, 0.6 if CONTROL else 2.1)
open("try.toml", "w").write('name = "cove"\n' + "".join(wire.parts("quay", "isle")))
if (done := harbor("region", "validate", "try.toml", must=False)).returncode:
    finish("quay-isle" in done.stderr, "the link works, or is refused", done.stderr)
region(*wire.parts("quay", "isle"))
ana, ben = resident("ana", "quay"), resident("ben", "isle")
node("quay"), node("isle")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 0), page("ben", 1), pin_apps(0, 1)
for _n in range(10):
    assert send("ana", ben, os.urandom(100).hex(), "saved")
time.sleep(30)
assert send("ana", ben, "The roof is off", "saved", 10, "--emergency")
start, shown = (
    time.monotonic(),
    lambda: sum(line["state"] == "received" for line in lines("ben", "list", ana)),
)
until(lambda: time.sleep(1) or shown() == 11, 270)
seconds = 30 + time.monotonic() - start
finish(
    shown() == 11,
    "all 11 are shown within 300 s",
    f"{shown()} after {seconds:.0f} s, in which the dialler sent {8 * wire.bytes[0] / seconds:.0f} bit/s; "
    f"its problems are {[problem['cause'] for problem in node_status(0)['problems']]}",
)
