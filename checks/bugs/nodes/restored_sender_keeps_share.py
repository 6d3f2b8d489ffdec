"""Ana backs her app up, and then saves a video of 7 MB for Ben at a gateway of 16 MiB. Her phone is lost, and she restores the backup on another. Ben then opens
his app, gets the video and confirms it. Nothing of hers is left to deliver, so her next short text must be delivered, and not refused.
In the control she backs up after the video is saved."""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node_counts, start_node
from regions import gateway, region
from rig import CONTROL, finish, until

PASSPHRASE = "correct horse battery\n"
region(gateway("quay", 0, storage_mib=16))
start_node("quay", 0, 30)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
assert send("ana", ben, "Hello", "saved") and lines("ben", "list", ana)
app("ana", "list")
if not CONTROL:
    app("ana", "backup", "ana.backup", input=PASSPHRASE)
open("video.bin", "wb").write(os.urandom(7_000_000))
app("ana", "send", "--to", ben, "--file", "video.bin")
if CONTROL:
    app("ana", "backup", "ana.backup", input=PASSPHRASE)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 0)
time.sleep(5)
page("ben", 1)
assert until(lambda: any(it["file"] and it["state"] == "received" for it in lines("ben", "list", ana)), 60)
time.sleep(40)


def try_text():
    codes.append(
        app("new", "send", "--to", ben, "--until", "delivered", "The road is open", must=False).returncode
    )
    return codes[-1] == 0


codes = []
until(lambda: try_text() or time.sleep(20), 100)
store = node_counts()["store"]
finish(
    codes[-1] == 0,
    "a sender whose mail has all been delivered can send a text",
    f"exit codes {codes}; Quay is {100 * store['live_bytes'] // store['quota_bytes']}% full, keeps {node_counts()['kept_for_repair']} for repair, "
    f"and counts {node_counts()['counts']}",
)
