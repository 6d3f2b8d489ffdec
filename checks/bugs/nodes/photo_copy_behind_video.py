"""Hall and School have an always-up link of 128 kbit/s, which is otherwise idle. Cai saves a video of 8 MB for a phone that is off. Ana then saves a
photo of 40 kB for Ben, who lives at Hall too, and closes her app. It would cross in 3 s. A minute later Hall's data folder is wiped, which is the only
fault, and its second folder is left. Ben must still be shown the photo. (CONTROL: there is no video.)"""

import os
import shutil
import time

from apart import at, counts, open_at, report, site, start, start_all
from apps import resident
from listings import received
from proxies import Narrow
from regions import link, region
from rig import BASE, CONTROL, finish, kill, until

Narrow(BASE + 3, BASE + 13, 128_000)
region(
    site("hall", 0),
    site("school", 1, listen=f"127.0.0.1:{BASE + 13}"),
    link("hall", "school").replace("10_000_000", "128_000"),
)
hall, _ = start_all("hall", "school")
ana, ben, cai, dee = (resident(who, "hall") for who in ("ana", "ben", "cai", "dee"))
open("video.bin", "wb").write(os.urandom(8_000_000)), open("photo.bin", "wb").write(os.urandom(40_000))
time.sleep(4)
if not CONTROL:
    at(0, "cai", "send", "--to", dee, "--file", "video.bin")
at(0, "ana", "send", "--to", ben, "--file", "photo.bin")
time.sleep(60)
held = f"School mirrored {counts(1)['mirrored_bytes']} B, and Hall listed {report(0)['problems']}"
kill(hall)
shutil.rmtree("cove/nodes/hall/data")
start("hall", 0), open_at(0, "ben")
is_shown = until(lambda: time.sleep(1) or received("ben", ana), 100)
finish(
    is_shown,
    "the saved photo outlives one disk",
    f"shown={bool(is_shown)}; before the wipe {held}; Hall now has {counts(0)['store']['bundles']} bundles",
)
