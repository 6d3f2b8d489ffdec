"""Hall and Isle share a radio at 10% duty, and have no link. Ana saves three texts at Hall for Ben, whose app is closed, and they reach his home, Isle. The
power fails at both. Isle comes back with a wiped data folder and second folder, and Hall with all that it had. Ben opens his app at Isle.
Right: he has all three within 450 s. (CONTROL: Hall stays on.)"""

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
assert until(lambda: counts(1)["counts"].get("received") == 4, 60)
# A key that is only minutes old would spare the wiped node its hour of little duty.
time.sleep(360)
kill(isle, *[hall] * (not CONTROL))
for folder in "data", "node.second":
    shutil.rmtree("cove/nodes/isle/" + folder)
# This gives it back its duty, which shows the cause.
for mark in glob.glob("cove/nodes/isle/on-air-*") if os.environ.get("NEW_KIT") else []:
    os.remove(mark)
start("isle", 1)
if not CONTROL:
    time.sleep(20), start("hall", 0)
open_at(1, "ben")
began = time.monotonic()
is_whole = until(lambda: time.sleep(4) or len(received("ben", ana)) == 4, 450)
finish(
    is_whole,
    "Ben has all of Ana's texts within 450 s",
    f"{[it['text'] or it['state'] for it in lines('ben', 'list', ana)]} after {time.monotonic() - began:.0f} s; Hall counted {counts(0)['counts']}, and Isle {counts(1)['counts']}",
)
