"""Town and Hill are joined through Pier, a relay of 12 MiB, by Wi-Fi that is always up. Pier also has a daily ferry link to Isle, whose next call is in
12 hours. Ana in Town sends a video of 8 MB to Ivo on Isle. Cai in Town then sends a photo of 100 kB to Hal, whose app is open at Hill. Nothing has a fault.
Right: the photo crosses the idle Wi-Fi within seconds. (CONTROL: there is no video.)"""

import os
import time

from apart import at, counts, open_at, report, site, start_all
from apps import resident
from listings import received
from regions import link, region
from rig import CONTROL, finish, until

ferry = (
    link("pier", "isle") + f"every_s = 86400\nfor_s = 1800\noffset_s = {(int(time.time()) + 43200) % 86400}\n"
)
region(
    site("town", 0),
    site("hill", 1),
    site("pier", 2, kind="relay", storage_mib=12),
    site("isle", 3),
    link("town", "pier"),
    link("pier", "hill"),
    ferry,
)
start_all("town", "hill", "pier")
ana, cai, hal, ivo = (
    resident("ana", "town"),
    resident("cai", "town"),
    resident("hal", "hill"),
    resident("ivo", "isle"),
)
open("video.bin", "wb").write(os.urandom(8_000_000)), open("photo.bin", "wb").write(os.urandom(100_000))
open_at(1, "hal")
if not CONTROL:
    at(0, "ana", "send", "--to", ivo, "--file", "video.bin")
time.sleep(15)
at(0, "cai", "send", "--to", hal, "--file", "photo.bin"), open_at(0, "cai")
is_shown = until(lambda: time.sleep(1) or received("hal", cai), 90)
finish(
    is_shown,
    "Hal has the photo within 90 s",
    f"shown={bool(is_shown)}; Pier holds {counts(2)['store']['live_bytes']} B and counts {counts(2)['drops']}; the problems are {[report(i)['problems'] for i in range(3)]}",
)
