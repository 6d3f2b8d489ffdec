"""Ana and Ben live at Hall, which has 16 MiB, and whose mirror is School. Ana saves a video of 7 MB for Ben. School loses power. Ben gets the video, Ana sees
"delivered", and Hall's store is empty again. Hall loses power too, and then both come back with their disks whole. Ana has nothing unsettled, so her next
short text must be delivered, and not refused. In the control School loses power only after the delivery."""

import os
import time

from apart import counts, open_at, site, start, start_all
from apps import app, lines, resident
from regions import link, region
from rig import CONTROL, finish, kill, until

sites = site("hall", 0, storage_mib=16), site("school", 1, storage_mib=256)
region("lifetime_days = 14\n", *sites, link("hall", "school"))
hall, school = start_all("hall", "school")
ana, ben = resident("ana", "hall"), resident("ben", "hall")
open_at(0, "ana")
open("video.bin", "wb").write(os.urandom(7_000_000))
app("ana", "send", "--to", ben, "--file", "video.bin")
assert until(lambda: counts(1)["mirrored_bytes"] > 7_000_000, 90)
time.sleep(3)
if not CONTROL:
    kill(school)
open_at(0, "ben")
assert until(lambda: lines("ana", "list", ben)[0]["state"] == "delivered", 60)
assert until(lambda: counts(0)["store"]["live_bytes"] < 100_000, 30)
# An app repeats a release if its link ends within a minute.
time.sleep(70)
kill(hall, school)
start("hall", 0), start("school", 1)
time.sleep(45)


def try_text():
    codes.append(
        app("ana", "send", "--to", ben, "--until", "delivered", "The road is open", must=False).returncode
    )
    return codes[-1] == 0


codes = []
until(lambda: try_text() or time.sleep(20), 120)
store = counts(0)["store"]
finish(
    codes[-1] == 0,
    "a sender whose mail has all been delivered can send a text",
    f"exit codes {codes}; Hall is {100 * store['live_bytes'] // store['quota_bytes']}% full, keeps {counts(0)['kept_for_repair']} for repair, "
    f"and counts {counts(0)['counts']}",
)
