"""Hall (256 MiB) and School (64 MiB) have an always-up link. Twelve people at Hall each save a video of 3 MB for a neighbour whose phone is off, and School mirrors
them. School has no mail of its own. Hall is killed, which is the only fault. Ana at School then sends a photo of 2 MB to Ben, whose app is open at School.
It must be saved and shown, 15 s and 90 s after the kill. (CONTROL: Hall stays up.)"""

import os
import time

from apart import at, counts, open_at, report, site, start_all
from apps import resident
from regions import link, region
from rig import CONTROL, finish, kill

region(
    site("hall", 0, storage_mib=256),
    site("school", 1),
    link("hall", "school").replace("10_000_000", "100_000_000"),
)
hall, _ = start_all("hall", "school")
ana, ben = resident("ana", "school"), resident("ben", "school")
open("video.bin", "wb").write(os.urandom(3_000_000)), open("photo.bin", "wb").write(os.urandom(2_000_000))
open_at(1, "ben")
time.sleep(4)
for i in range(12):
    resident(f"s{i}", "hall")
    at(0, f"s{i}", "send", "--to", resident(f"r{i}", "hall"), "--file", "video.bin")
time.sleep(10)
mirrored = counts(1)["mirrored_bytes"]
if not CONTROL:
    kill(hall)
results = []
for pause in (15, 75):
    time.sleep(pause)
    done = at(
        1,
        "ana",
        "send",
        "--to",
        ben,
        "--file",
        "photo.bin",
        "--until",
        "delivered",
        "--timeout-s",
        15,
        must=False,
    )
    results.append((done.returncode, done.stderr.strip()[-120:]))
    print(results, counts(1)["store"], flush=True)
finish(
    not any(code for code, _ in results),
    "both photos are delivered",
    f"{results}; School had mirrored {mirrored} B, and lists {report(1)['problems']}",
)
