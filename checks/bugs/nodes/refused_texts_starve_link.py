"""A link of 128 kbit/s joins Hall to Quay, and nothing has a fault. Texts for phones that are off fill three quarters of Quay's store. One more short text
for each of 150 such residents waits at Hall. Ana at Hall then writes to Ben, whose app is open at Quay. Quay would show him that at once, so it should be
delivered within four minutes. In the control Quay is just as full, and the 150 texts are for three residents."""

import os
import time

from apart import at, counts, open_at, report, site, start_all
from apps import app, lines, resident
from listings import received
from regions import link, region
from rig import CONTROL, finish, stop, until

slow = link("hall", "quay").replace("10_000_000", "128_000")
region(site("hall", 0), site("quay", 1, storage_mib=0.5), slow)
start_all("hall", "quay")
ana, ben = resident("ana", "hall"), resident("ben", "quay")
absent = [resident(f"absent{n}", "quay") for n in range(150)]
for n in range(12):
    resident(who := f"neighbour{n}", "quay")
    for size in 4000, 300, 30:
        while at(1, who, "send", "--to", absent[n], os.urandom(size).hex(), must=False).returncode == 0:
            pass
assert counts(1)["store"]["refuses_texts"]

for n in range(10):
    resident(who := f"relative{n}", "hall")
    running = open_at(0, who)
    for card in (absent[20:23] * 50 if CONTROL else absent)[n::10]:
        app(
            who, "send", "--to", card, "Are you all right? We are at the hall, and there is room for you here"
        )
    stop(running)
open_at(0, "ana"), open_at(1, "ben")
time.sleep(60)

app("ana", "send", "--to", ben, "The road is open")
sent_at = time.monotonic()
is_shown = until(lambda: time.sleep(1) or received("ben", ana), 240)
finish(
    is_shown,
    "Ben, who is attached, is shown the text",
    f"shown={bool(is_shown)} after {time.monotonic() - sent_at:.0f} s; Ana's line is {lines('ana', 'list', ben)[0]['state']}; "
    f"Quay's drops are {counts(1)['drops']}; Hall has queued {counts(0)['queued']}, and lists {report(0)['problems']}",
)
