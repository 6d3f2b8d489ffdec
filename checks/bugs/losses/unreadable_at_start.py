"""A gateway saves a text whose sender then leaves. At its next start every read of its log fails, though the card takes writes. The fault passes,
and the text should be shown. In the control no read fails. Needs strace, which fails the reads."""

import glob
import subprocess
import time

from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, region
from rig import CHILDREN, CONTROL, HARBOR, TMP, finish, stop, until

region(gateway("quay", 0))
ana, ben, cai = (resident(who, "quay") for who in ("ana", "ben", "cai"))
quay = node("quay")
assert send("ana", ben, "We are at the school", "saved")
stop(quay)
(log,) = glob.glob(TMP + "/cove/nodes/quay/data/*.log")
inject = [] if CONTROL else ["-e", "inject=pread64:error=EIO"]
command = ["strace", "-D", "-f", "-qq", "-o", "/dev/null", "-P", log, "-e", "trace=pread64", *inject]
quay = subprocess.Popen([*command, HARBOR, "node", "cove/nodes/quay/node.toml"], stderr=subprocess.DEVNULL)
CHILDREN.append(quay)
status = until(lambda: node_status(0), 10)
assert bool(inject) == any(problem["part"] == "store_files" for problem in status["problems"]), status[
    "problems"
]
assert send("cai", ben, "The road is open", "saved")
time.sleep(5)
stop(quay)
node("quay"), page("ben", 1)
is_shown = until(lambda: any(m["text"] for m in lines("ben", "list", ana)), 60)
finish(is_shown, "the saved text is shown", f"shown={bool(is_shown)}; problems {node_status(0)['problems']}")
