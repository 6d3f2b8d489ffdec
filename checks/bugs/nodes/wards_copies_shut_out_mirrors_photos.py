"""Hall (256 MiB) has always-up links to School (64 MiB), its mirror, and to Farm (256 MiB), which is empty. Fourteen people at Hall each save a video of
3 MB for a neighbour whose phone is off. So do two at School, whose own mail then fills 9% of its store. There is no fault. Ana at School sends a photo of 3 MB to
Ben, whose app is open there. Right: it is delivered, at the latest once the copies have had a minute to move to Farm. (CONTROL: only eight videos wait at Hall.)"""

import os
import time

from apart import at, counts, open_at, report, site, start_all
from apps import resident
from regions import link, region
from rig import CONTROL, finish

region(
    site("hall", 0, storage_mib=256),
    site("school", 1),
    site("farm", 2, storage_mib=256),
    link("hall", "school").replace("10_000_000", "100_000_000"),
    link("hall", "farm").replace("10_000_000", "50_000_000"),
)
start_all("hall", "school", "farm")
ana, ben = resident("ana", "school"), resident("ben", "school")
open("video.bin", "wb").write(os.urandom(3_000_000)), open("photo.bin", "wb").write(os.urandom(3_000_000))
open_at(1, "ben")
time.sleep(4)
for i in range(8 if CONTROL else 14):
    resident(f"s{i}", "hall")
    at(0, f"s{i}", "send", "--to", resident(f"r{i}", "hall"), "--file", "video.bin")
for i in range(2):
    resident(f"t{i}", "school")
    at(1, f"t{i}", "send", "--to", resident(f"u{i}", "school"), "--file", "video.bin")
photo = ["send", "--to", ben, "--file", "photo.bin", "--until", "delivered", "--timeout-s", 15]
for pause in (10, 60):
    time.sleep(pause)
    done = at(1, "ana", *photo, must=False)
    mirrored = [counts(i)["mirrored_bytes"] for i in (1, 2)]
    print(done.returncode, done.stderr.strip(), mirrored, flush=True)
    if done.returncode == 0:
        break
finish(
    done.returncode == 0,
    "the photo is delivered",
    f"exit {done.returncode}, {done.stderr.strip()[-120:]}; School and Farm mirror {mirrored} B; School lists {report(1)['problems']}",
)
