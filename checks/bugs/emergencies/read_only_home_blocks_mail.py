"""Ana's home gateway runs on a card that has gone read-only. She has moved to a sound gateway, where Ben is too.
His text should reach her, as it does when her home is switched off (the control). Needs unshare, mount and ip."""

import atexit
import subprocess
import time

import isolated  # noqa: F401
from apps import lines, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, TMP, finish, kill, until

region(
    gateway("quay", 0, apps=None), gateway("hill", 1), link("quay", "hill")
)  # Quay's Wi-Fi is out of her reach.
ana, ben = resident("ana", "quay"), resident("ben", "hill")
card = TMP + "/cove/nodes/quay"
subprocess.run(["mount", "--bind", card, card], check=True)
atexit.register(subprocess.run, ["umount", "-l", card])
quay, hill = node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
kill(quay)
subprocess.run(["mount", "-o", "remount,bind,ro", card], check=True)
if not CONTROL:
    node("quay")
page("ana", 0), page("ben", 1)
assert until(lambda: node_status(1)["node"]["attached_apps"] == 2, 30)
time.sleep(5)
assert send("ben", ana, "Are you here too?", "saved")
is_shown = until(lambda: lines("ana", "list", ben) or time.sleep(2), 300)
status = node_status(1)
finish(
    is_shown,
    "the saved text is shown within 300 s",
    f"shown={bool(is_shown)}; both apps are at hill, which counts {status['node']['counts']}; Ben's app says {lines('ben', 'status')[0]['reach']}",
)
