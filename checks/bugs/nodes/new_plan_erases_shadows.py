"""Ana writes to Ben at Shed. Hall hands her texts by radio to Isle, his home, which has no link. His phone is off. The operator signs a new plan, and the nodes
take it. Shed then loses power, Isle is destroyed, and Ben comes to Hall. Right: Hall sends its shadows of the texts, and he has them. (CONTROL: no new plan.)"""

import signal
import time

from apart import at, counts, open_at, site, start, wifi
from apps import resident
from listings import received
from radios import Air
from regions import channel, link, modem, region, sign
from rig import BASE, CONTROL, finish, kill, until

NAMES = ("hall", "shed", "isle")
air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(
    site("hall", 0),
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
    at(1, "ana", "send", "--to", ben, f"We are at the school, room {n}")
assert until(lambda: counts(2)["in_mailboxes"] == 3, 90)
time.sleep(5)
if not CONTROL:
    text = open("cove.toml").read()
    open("cove.toml", "w").write(text.replace("storage_mib = 64", "storage_mib = 128"))
    sign()
    path = "cove/nodes/hall/node.toml"
    config = open(path).read()
    open(path, "w").write(config.replace("127.0.0.1:4557", wifi(0)))
    hall.send_signal(signal.SIGHUP)
    assert until(lambda: all(counts(i)["store"]["quota_bytes"] == 128 << 20 for i in (0, 1)), 60)
time.sleep(10)
kill(shed, isle)
open_at(0, "ben")
begun = time.monotonic()
is_whole = until(lambda: time.sleep(2) or len(received("ben", ana)) == 3, 270)
finish(
    is_whole,
    "Ben has the 3 texts within 270 s",
    f"he has {len(received('ben', ana))} after {time.monotonic() - begun:.0f} s; Hall counts {counts(0)['counts']}",
)
