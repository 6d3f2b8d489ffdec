"""Hall and School have a satellite link of 20 Mbit/s with a delay of 300 ms, and a backup of 64,000 bit/s over land. Both are up.
Ana saves a photo of 1 MB for Ben, who lives at Hall too, and then a text and an emergency for him, and closes her app. A minute later Hall is destroyed, which is the only
fault. Ben attaches at School, and must be shown all three. (CONTROL: there is no backup link.)"""

import os
import shutil
import time

from apart import at, counts, open_at, report, site, start_all
from apps import resident
from listings import received
from long_cable import Line
from regions import region
from rig import BASE, CONTROL, finish, kill, until

region(
    site("hall", 0),
    site("school", 1),
    '[[link]]\nname = "sky"\na = "hall"\nb = "school"\ncarrier = "satellite"\nrate_bps = 20_000_000\ndelay_ms = 300\n',
    ""
    if CONTROL
    else '[[link]]\nname = "backup"\na = "hall"\nb = "school"\ncarrier = "wifi"\nrate_bps = 64_000\n',
)
Line("hall", "sky", 1, BASE + 10, 20_000_000, 0.3)
if not CONTROL:
    Line("hall", "backup", 1, BASE + 11, 64_000)
hall, _ = start_all("hall", "school")
assert until(lambda: all(link["up"] for link in counts(0)["links"]), 30)
ana, ben = resident("ana", "hall"), resident("ben", "hall")
open("photo.bin", "wb").write(os.urandom(1_000_000))
time.sleep(5)
at(0, "ana", "send", "--to", ben, "--file", "photo.bin")
time.sleep(10)
(
    at(0, "ana", "send", "--to", ben, "We are at the church"),
    at(0, "ana", "send", "--to", ben, "--emergency", "The water is in the house"),
)
time.sleep(60)
held = f"School mirrored {counts(1)['mirrored_bytes']} B, and Hall listed {report(0)['problems']}"
kill(hall), shutil.rmtree("cove/nodes/hall")
open_at(1, "ben")
finish(
    until(lambda: time.sleep(1) or len(received("ben", ana)) == 3, 100),
    "the photo, the text and the emergency outlive one gateway",
    f"Ben has {[it['text'] for it in received('ben', ana)]}; before the loss {held}",
)
