"""Hall, School (16 MiB) and Farm stand in a line. Ana saves a video of 5 MB for Ben at Hall, and School has its copy. Hall is destroyed. In the next
minute School's residents save photos of 1 MB for relatives whose phones are off, until one is refused. Ben opens his app at Farm.
Right: he gets the video. (CONTROL: they save only three photos.)"""

import os
import time

from apart import at, counts, open_at, report, site, start_all
from apps import resident
from listings import received
from regions import link, region
from rig import CONTROL, finish, kill, until

region(
    site("hall", 0),
    site("school", 1, storage_mib=16),
    site("farm", 2, storage_mib=16),
    link("hall", "school"),
    link("school", "farm"),
)
hall, *_ = start_all("hall", "school", "farm")
ana, ben = resident("ana", "hall"), resident("ben", "hall")
aunts = [resident(f"aunt{i}", "school") for i in range(3 if CONTROL else 8) if resident(f"s{i}", "school")]
open("video.bin", "wb").write(os.urandom(5_000_000)), open("photo.bin", "wb").write(os.urandom(1_000_000))
time.sleep(4)
at(0, "ana", "send", "--to", ben, "--file", "video.bin")
assert until(lambda: counts(1)["mirrored_bytes"] > 5_000_000, 30)
time.sleep(2), kill(hall), time.sleep(8)
saved = sum(
    at(1, f"s{i}", "send", "--to", aunt, "--file", "photo.bin", "--timeout-s", 4, must=False).returncode == 0
    for i, aunt in enumerate(aunts)
)
open_at(2, "ben")
is_shown = until(lambda: received("ben", ana) or time.sleep(2), int(os.environ.get("WATCH", 100)))
finish(
    is_shown,
    "the saved video outlives one gateway",
    f"shown={bool(is_shown)}; School saved {saved} photos, still mirrors {counts(1)['mirrored_bytes']} B, and lists {report(1)['problems']}",
)
