"""Hall and Isle share a radio at 10% duty, and have no link. Ana saves three texts at Hall for Ben, whose app is closed, and they wait at his home, Isle, for six
minutes. Isle's data folder and second folder are then wiped, and it starts again while Hall's radio has faded for 20 s. Ben opens his app at Isle.
Right: he has all three within seven minutes. (CONTROL: no fade.)"""

import glob
import os
import shutil
import time

from apart import at, counts, open_at, site, start
from apps import lines, resident
from listings import received
from radios import Air
from regions import channel, modem, region
from rig import BASE, CONTROL, finish, kill, stop, until

air, radio = Air(BASE + 18), modem(tcp=f"127.0.0.1:{BASE + 18}")
region(site("hall", 0), radio, site("isle", 1), radio, channel("hall", "isle"))
hall, isle = start("hall", 0), start("isle", 1)
ana, ben = resident("ana", "hall"), resident("ben", "isle")
time.sleep(15)
bens = open_at(1, "ben")
at(0, "ana", "send", "--to", ben, "Hello", "--until", "delivered", "--timeout-s", 150), stop(bens)
for number in range(3):
    at(0, "ana", "send", "--to", ben, f"Text {number}"), time.sleep(3)
assert until(lambda: time.sleep(2) or counts(0)["counts"].get("repairs_by_radio"), 400), (
    "Hall sends its one probe"
)
time.sleep(15), kill(isle)
for folder in "data", "node.second":
    shutil.rmtree("cove/nodes/isle/" + folder)
# This gives it back its duty.
for mark in glob.glob("cove/nodes/isle/on-air-*") if os.environ.get("NEW_KIT") else []:
    os.remove(mark)
air.deaf.update([] if CONTROL else air.modems)
start("isle", 1), time.sleep(20)
air.deaf.clear()
open_at(1, "ben")
began, frames = time.monotonic(), len(air.frames)
is_whole = until(lambda: time.sleep(4) or len(received("ben", ana)) == 4, 420)
finish(
    is_whole,
    "Ben has all of Ana's texts within 420 s",
    f"{[it['text'] or it['state'] for it in lines('ben', 'list', ana)]} after {time.monotonic() - began:.0f} s and {len(air.frames) - frames} frames; Hall counted {counts(0)['counts']}",
)
