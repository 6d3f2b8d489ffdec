"""Ana writes to Ben at Shed. Hall hands her texts by radio to Isle, his home, which has no link. His phone is off. Hall fills to 86% with texts and emergencies
for other phones that are off. Shed then loses power, Isle is destroyed, and Ben comes to Hall.
Right: Hall shows him its shadows of the texts. (CONTROL: no emergencies, so Hall is 74% full.)"""

import base64
import itertools
import os
import time

from apart import at, counts, open_at, site, start
from apps import resident
from listings import received
from radios import Air
from regions import channel, link, modem, region
from rig import BASE, CONTROL, finish, kill, until


def percent():
    return 100 * counts(0)["store"]["live_bytes"] // counts(0)["store"]["quota_bytes"]


NAMES = ("hall", "shed", "isle")
air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(
    site("hall", 0, storage_mib=0.05),
    tnc,
    site("shed", 1),
    site("isle", 2, x_km=-5),
    tnc,
    link("hall", "shed"),
    channel("hall", "isle"),
)
ana, ben = resident("ana", "shed"), resident("ben", "isle")
hall, shed, isle = (start(name, i) for i, name in enumerate(NAMES))
at(2, "ben", "list")
for n in range(3):
    at(1, "ana", "send", "--to", ben, base64.b64encode(os.urandom(400)).decode())
assert until(lambda: counts(2)["in_mailboxes"] == 3, 120)
sizes, n = [200, 1000, 6000], 0
while sizes:
    n += 1
    resident(f"s{n}", "hall")
    if at(
        0,
        f"s{n}",
        "send",
        "--to",
        resident(f"r{n}", "hall"),
        "--timeout-s",
        5,
        base64.b64encode(os.urandom(sizes[-1])).decode(),
        must=False,
    ).returncode:
        sizes.pop()
zoe = resident("zoe", "hall")
# One sender's many emergencies would count as texts, for which the room ends at about that mark.
senders = itertools.cycle(["s1", "s2", "s3"])
while not CONTROL and percent() < 86:
    at(0, next(senders), "send", "--to", zoe, "--emergency", base64.b64encode(os.urandom(145)).decode())
kill(shed, isle)
open_at(0, "ben")
is_whole = until(lambda: time.sleep(2) or len(received("ben", ana)) == 3, 270)
finish(
    is_whole,
    "Ben has the 3 texts within 270 s",
    f"he has {len(received('ben', ana))}; Hall is {percent()}% full, and counts {counts(0)['counts']} {counts(0)['drops']}",
)
