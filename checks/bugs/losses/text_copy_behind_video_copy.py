"""Hall and School have an always-up link of 64 kbit/s. Cai saves a video of 3 MB for a neighbour at Hall whose phone is off, and Dee sends a photo of 1 MB to School.
Ana then saves 20 texts for Ben, who lives at Hall too, about one a second, and closes her app. Three seconds after the last "Saved", Hall is destroyed, which is the only
fault. Ben attaches at School, and must be shown every text. (CONTROL: there is no video.)"""

import os
import shutil
import time

from apart import at, counts, open_at, report, site, start_all
from apps import resident
from listings import received
from proxies import Narrow
from regions import link, region
from rig import BASE, CONTROL, finish, kill, until

Narrow(BASE + 3, BASE + 13, 64_000)
region(
    site("hall", 0),
    site("school", 1, listen=f"127.0.0.1:{BASE + 13}"),
    link("hall", "school").replace("10_000_000", "64_000"),
)
hall, _ = start_all("hall", "school")
ana, ben, cai, dee = (resident(who, "hall") for who in ("ana", "ben", "cai", "dee"))
eve, fay = resident("eve", "school"), resident("fay", "hall")
open("video.bin", "wb").write(os.urandom(3_000_000)), open("photo.bin", "wb").write(os.urandom(1_000_000))
time.sleep(4)
if not CONTROL:
    at(0, "cai", "send", "--to", fay, "--file", "video.bin")
at(0, "dee", "send", "--to", eve, "--file", "photo.bin")
time.sleep(10)
for i in range(20):
    at(0, "ana", "send", "--to", ben, f"Text {i}"), time.sleep(0.7)
time.sleep(2.3)
held = f"School mirrored {counts(1)['mirrored_bytes']} B, and Hall listed {report(0)['problems']}"
kill(hall), shutil.rmtree("cove/nodes/hall")
open_at(1, "ben")
is_whole = until(lambda: time.sleep(1) or len(received("ben", ana)) == 20, 90)
finish(
    is_whole,
    "20 saved texts outlive one gateway",
    f"Ben has {len(received('ben', ana))}; before the loss {held}",
)
