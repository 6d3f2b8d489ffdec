"""Across a cut, one alerter opens eight warnings, and another opens their updates and then their cancellations. The link returns, so all are over.
An island's radio then comes back. Right: nothing sounds there. The first warnings do, until their cancellations come. (CONTROL: the link stays up.)"""

import time

from apart import cables, keep_apart
from apps import resident, send, take_plan
from desks import attach
from nodes import start_first
from office import cap, headlines, undrawn_info
from radios import Air
from regions import channel, gateway, link, modem, region, sign
from rig import BASE, CONTROL, finish, harbor, until

FLOODS = range(8)
air, tnc = Air(BASE + 19), modem(tcp=f"127.0.0.1:{BASE + 19}")
region(
    gateway("hall", 0),
    tnc,
    gateway("hill", 1),
    gateway("isle", 2),
    tnc,
    link("hall", "hill"),
    channel("hall", "isle"),
)
for name, home in ("desk", "hall"), ("night", "hill"):
    harbor("region", "alerter", "cove.toml", name, resident(name, home))
sign(), take_plan("desk", "night")
ben = resident("ben", "hall")
resident("ana", "isle")
set_link = cables("hall", "hill")
keep_apart(hall=["desk", "ben"], hill=["night"], isle=["ana"])
carry, is_out = air.write, True
air.write = lambda fd, frame: None if is_out and frame[:1] == b"\0" else carry(fd, frame)
set_link(CONTROL)
start_first("hall", "hill", "isle"), attach("ana", 0)
for i in FLOODS:
    one, two = (f"one{i}", -30), (f"two{i}", -20)
    assert not cap(*one, "Alert", [], undrawn_info(f"Leave shore {i} now", 180)).returncode
    time.sleep(3 if CONTROL else 0)
    assert not cap(
        *two, "Update", [one], undrawn_info(f"Stay away from shore {i}", 180), who="night"
    ).returncode
    assert not cap(f"three{i}", -10, "Cancel", [one, two], who="night").returncode
set_link(True)
assert until(lambda: not headlines("ben"), 60)
time.sleep(15)
is_out = False
# Any frame from the island brings the hall's summary forward.
send("ana", ben, "Is there any news?", "waiting")
sounded = until(lambda: headlines("ana"), 90)
finish(not sounded, "no siren on the island", f"Ana has {sounded} in force")
