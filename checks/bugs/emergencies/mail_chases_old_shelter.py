"""Ana was last at a shelter whose card has gone read-only. Ben, at their common home, writes to her, and she then comes home.
The home holds the text, and should hand it to her. In the control the shelter's card works. Needs unshare, mount and ip."""

import atexit
import subprocess
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, TMP, finish, kill, until

region(gateway("quay", 0), gateway("shelter", 1), link("quay", "shelter"))
ana, ben = resident("ana", "quay"), resident("ben", "quay")
card = TMP + "/cove/nodes/shelter"
subprocess.run(["mount", "--bind", card, card], check=True)
atexit.register(subprocess.run, ["umount", "-l", card])
shelter = node("shelter")
assert until(lambda: app("ana", "status", must=False).returncode == 0, 30)
time.sleep(1)
kill(shelter)
if not CONTROL:
    subprocess.run(["mount", "-o", "remount,bind,ro", card], check=True)
node("shelter"), node("quay")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2, 30)
page("ben", 1)
time.sleep(3)
assert send("ben", ana, "Come home, the water is down", "saved")
time.sleep(5)
page("ana", 0)
assert until(lambda: node_status(0)["node"]["attached_apps"] == 2, 60)
assert send("ben", ana, "Did you get that?", "saved")


def texts():
    return [m["text"] or m["state"] for m in lines("ana", "list", ben)]


is_shown = until(lambda: "Come home, the water is down" in texts() or time.sleep(2), 360)
finish(
    is_shown,
    "the saved text is shown within 360 s",
    f"Ana has {texts()}; her home, where both are attached, counts {node_status(0)['node']['counts']}",
)
