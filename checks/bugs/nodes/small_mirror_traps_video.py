"""Hall, Shed and Town are all joined by Wi-Fi. Shed, a gateway of 16 MiB, stands next to Hall, and Town has 2,048 MiB. Ana saves a video of 8 MB for Ben, who
lives at Hall too, and closes her app. Hall is then destroyed, which is the only fault. Ben attaches at Town, and must be shown the video.
(CONTROL: Shed has 64 MiB.)"""

import os
import shutil
import time

from apart import at, counts, open_at, report, site, start_all
from apps import resident
from listings import received
from regions import link, region
from rig import CONTROL, finish, kill, until

region(
    site("hall", 0),
    site("shed", 1, x_km=0.1, storage_mib=64 if CONTROL else 16),
    site("town", 2, storage_mib=2048),
    *[link("hall", "shed"), link("hall", "town"), link("shed", "town")],
)
hall, _, _ = start_all("hall", "shed", "town")
ana, ben = resident("ana", "hall"), resident("ben", "hall")
open("video.bin", "wb").write(os.urandom(8_000_000))
time.sleep(5)
at(0, "ana", "send", "--to", ben, "--file", "video.bin")
assert until(lambda: any(counts(i)["mirrored_bytes"] > 8_000_000 for i in (1, 2)), 120)
time.sleep(8)
kill(hall), shutil.rmtree("cove/nodes/hall")
open_at(2, "ben")
is_shown = until(lambda: time.sleep(1) or received("ben", ana), 150)
finish(
    is_shown,
    "the saved video outlives one gateway",
    f"shown={bool(is_shown)}; Shed and Town mirror {[counts(i)['mirrored_bytes'] for i in (1, 2)]} B, and list {[report(i)['problems'] for i in (1, 2)]}",
)
