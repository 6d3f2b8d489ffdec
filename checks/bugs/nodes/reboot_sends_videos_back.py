"""Hall and School have an always-up link of 1 Mbit/s. Hall holds four videos of 5 MB for residents whose phones are off, and School has their copies.
(The proxy lets those cross quickly, to save time.) Hall is off for 70 s, and starts again with its disk whole. Ana at School then sends a photo of 40 kB to Ben, whose app is open
at Hall. It would cross in 2 s, and must arrive within a minute. (CONTROL: Hall is off for 20 s.)"""

import os
import time

from apart import at, counts, open_at, site, start, start_all
from apps import resident
from proxies import Narrow
from regions import link, region
from rig import BASE, CONTROL, finish, kill, until

RATE = 1_000_000
line = Narrow(BASE + 3, BASE + 13, 100_000_000)
region(
    site("hall", 0),
    site("school", 1, listen=f"127.0.0.1:{BASE + 13}"),
    link("hall", "school").replace("10_000_000", str(RATE)),
)
hall, _ = start_all("hall", "school")
ana, ben = resident("ana", "school"), resident("ben", "hall")
open("video.bin", "wb").write(os.urandom(5_000_000)), open("photo.bin", "wb").write(os.urandom(40_000))
time.sleep(4)
for i in range(4):
    resident(f"s{i}", "hall")
    at(0, f"s{i}", "send", "--to", resident(f"r{i}", "hall"), "--file", "video.bin")
until(lambda: counts(1)["mirrored_bytes"] > 20_000_000, 30)
mirrored, line.bps = counts(1)["mirrored_bytes"], RATE
kill(hall)
time.sleep(20 if CONTROL else 70)
before = list(line.bytes)
start("hall", 0), open_at(0, "ben")
time.sleep(8)
began = time.monotonic()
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
    60,
    must=False,
)
got = f"exit {done.returncode} after {time.monotonic() - began:.0f} s {done.stderr[-150:]}; mirrored {mirrored} B; the link carried {[a - b for a, b in zip(line.bytes, before, strict=False)]} B since the start"
finish(done.returncode == 0, "the photo is delivered within a minute", got)
