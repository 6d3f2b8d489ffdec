"""Hall and School have a link of 400 kbit/s. Ana saves a video of 2 MB for Ben at Hall, and School has its copy. Hall's data folder is wiped. The link now
drops for 8 s after every 20 s, and the video needs 42 s of it. Right: Ben has it after five such spells. (CONTROL: the link stays up.)"""

import os
import shutil
import time

from apart import at, counts, open_at, site, start, start_all
from apps import resident
from counties import Reach
from listings import received
from proxies import Narrow
from regions import link, region
from rig import BASE, CONTROL, finish, kill, until

RATE = 400_000
cable = Reach(BASE + 13)
line = Narrow(BASE + 3, cable.port, 100_000_000)
region(
    site("hall", 0),
    site("school", 1, listen=f"127.0.0.1:{BASE + 13}"),
    link("hall", "school").replace("10_000_000", str(RATE)),
)
hall, _ = start_all("hall", "school")
ana, ben = resident("ana", "hall"), resident("ben", "hall")
open("video.bin", "wb").write(os.urandom(2_000_000))
time.sleep(4)
at(0, "ana", "send", "--to", ben, "--file", "video.bin")
until(lambda: counts(1)["mirrored_bytes"] > 2_000_000, 30)
time.sleep(3)
line.bps = RATE
kill(hall), shutil.rmtree("cove/nodes/hall/data"), start("hall", 0), open_at(0, "ben")
for _ in range(int(os.environ.get("SPELLS", 5))):
    if until(lambda: received("ben", ana) or time.sleep(1), 20):
        break
    if not CONTROL:
        cable.lead_to(None), time.sleep(8), cable.lead_to(BASE + 13)
finish(
    received("ben", ana),
    "the video comes back from its mirror",
    f"Ben has {len(received('ben', ana))} messages; the link carried {line.bytes[1]} B towards Hall",
)
