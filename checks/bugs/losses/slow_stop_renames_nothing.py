"""A running gateway's folder is backed up, and it then saves Cai's text. Its card turns slow, so that a sync takes 5 s. The operator stops the node, which exits
with 0, and copies the backup over the folder. Both texts must be shown. In the control the card stays fast. Needs strace."""

import subprocess
import time

from apps import lines, page, resident, send
from folders import DATA, copy
from nodes import node
from regions import gateway, region
from rig import CHILDREN, CONTROL, finish, stop, until


def unshown() -> list[str]:
    return [name for name, card in (("ana", ana), ("cai", cai)) if not lines("zoe", "list", card)]


region(gateway("quay", 0))
ana, cai, _, zoe = (resident(who, "quay") for who in ("ana", "cai", "dee", "zoe"))
quay = node("quay")
assert send("ana", zoe, "The road is open", "saved")
time.sleep(3)
copy(DATA, "backup")
assert send("cai", zoe, "The bridge is out", "saved")
if not CONTROL:
    slow = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=5s"]
    CHILDREN.append(subprocess.Popen(["strace", "-fq", "-o", "/dev/null", *slow, "-p", str(quay.pid)]))
    time.sleep(1)
send("dee", zoe, "Hello", "saved", 1)
stop(quay)
copy("backup", DATA)
node("quay"), page("zoe", 1)
finish(
    until(lambda: not unshown(), 30),
    "every text is shown",
    f"Zoe lacks those of {unshown()}, and the stop exited with {quay.returncode}",
)
