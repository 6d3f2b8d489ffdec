"""A satellite phone's link is planned as 2,400 bit/s with a delay of 0.9 s, and is just that. It must carry ten texts and an emergency,
or the region must be refused. Needs unshare, ip, nft and /dev/net/tun. (CONTROL: it has 9,600 bit/s.)"""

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


wire = Wire(9600 if CONTROL else 2400, 0.9)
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
