"""Hall and School have an always-up link of 64 kbit/s. A video of 8 MB waits at Hall for a phone that is off, and a photo of 1 MB is crossing to School.
Ana saves an emergency for Ben, who lives at Hall too, and closes her app. Eight seconds later Hall is destroyed, which is the only fault. Ben attaches at
School, and must be shown the emergency, whose copy needs 0.1 s of the link. (CONTROL: there is no video.)"""

import os
import shutil
import time

from apart import at, counts, open_at, site, start_all
from apps import friends, resident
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
ana, ben = friends("hall", "hall")
cai, dee = resident("cai", "hall"), resident("dee", "hall")
eve = resident("eve", "school")
open("video.bin", "wb").write(os.urandom(8_000_000)), open("photo.bin", "wb").write(os.urandom(1_000_000))
time.sleep(4)
if not CONTROL:
    at(0, "cai", "send", "--to", dee, "--file", "video.bin")
time.sleep(5)
at(0, "cai", "send", "--to", eve, "--file", "photo.bin")
time.sleep(40)
at(0, "ana", "send", "--to", ben, "--emergency", "The water is in the house")
time.sleep(int(os.environ.get("WAIT", 8)))
held = f"School mirrored {counts(1)['mirrored_bytes']} B"
kill(hall), shutil.rmtree("cove/nodes/hall")
open_at(1, "ben")
is_shown = until(lambda: time.sleep(1) or received("ben", ana), 75)
finish(
    is_shown, "the saved emergency outlives one gateway", f"shown={bool(is_shown)}; before the loss {held}"
)
