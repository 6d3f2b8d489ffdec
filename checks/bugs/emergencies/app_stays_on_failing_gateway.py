"""Ana's home gateway can save nothing, as its card has gone read-only. A sound gateway is in her reach.
Her text should be saved and delivered, as it is when her home is switched off (the control). Needs unshare, mount and ip."""

import atexit
import subprocess
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, TMP, finish, kill, until

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
ana, ben = resident("ana", "quay"), resident("ben", "hill")
card = TMP + "/cove/nodes/quay"
subprocess.run(["mount", "--bind", card, card], check=True)
atexit.register(subprocess.run, ["umount", "-l", card])
quay, hill = node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "All well")
kill(quay)
subprocess.run(["mount", "-o", "remount,bind,ro", card], check=True)
if not CONTROL:
    node("quay")
time.sleep(45)
send("ana", ben, "The road is open", "waiting")
is_shown = until(lambda: len(lines("ben", "list", ana)) == 2 or time.sleep(2), 300)
status = lines("ana", "status")[0]
finish(
    is_shown,
    "the text is shown within 300 s",
    f"shown={bool(is_shown)}; it is {lines('ana', 'list', ben)[-1]['state']!r}; "
    f"the app is at {status['gateway']} and says {status['network']['text']!r}",
)
