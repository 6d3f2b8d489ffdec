"""Only a radio with 1% duty joins two desks, and texts have used their part of it. Forty residents call the hall, where nobody touches Maria's laptop.
Once those calls have begun to move, Ben sends an emergency text to the hill. Right: it arrives within a minute. (CONTROL: Maria takes the calls.)"""

import base64
import os
import time

from apart import keep_apart
from apps import app, lines, resident, send
from desks import appoint_desks, attach, queue
from listings import texts
from nodes import start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until

CALLERS = [f"caller{n}" for n in range(40)]
WORDS = "The water is in the house at {} Elm Street. We are four, upstairs, and my father can't walk"
air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(
    gateway("hall", 0) + radio,
    gateway("hill", 1) + radio,
    channel("hall", "hill").replace("duty = 0.1", "duty = 0.01"),
)
appoint_desks({"maria": "hall", "tom": "hill"})
for who in [*CALLERS, "ben"]:
    resident(who, "hall")
app("ben", "add", resident("cai", "hill")), app("cai", "add", app("ben", "card").stdout.strip())
keep_apart(hall=["maria", "ben", *CALLERS], hill=["tom", "cai"])
start_first("hall", "hill")
attach("maria", 0), attach("tom", 1), attach("cai", 2), attach("ben", 3)
assert send("ben", "cai", "Are you there?", "delivered", 120)
for letters in 3000, 2000, *[500] * 6:
    before = air.seconds
    assert send("ben", "cai", base64.b64encode(os.urandom(letters))[:letters].decode(), "saved")
    if not until(lambda: air.seconds > before + letters / 320, 30):
        break
    time.sleep(4)
for n, who in enumerate(CALLERS):
    app(who, "call", WORDS.format(n))
if CONTROL:
    app("maria", "mark", "taken", *[it["id"] for it in lines("maria", "calls")])
time.sleep(130)
finish(
    send("ben", "cai", WORDS.format(99), "saved", 20, "--emergency")
    and until(lambda: time.sleep(2) or WORDS.format(99) in texts("cai", "ben"), 60),
    "the emergency arrives within a minute",
    f"Cai has {texts('cai', 'ben')[-1][:30]!r} last, Tom has {len(queue('tom'))} calls, and the air has had {air.seconds:.0f} s",
)
