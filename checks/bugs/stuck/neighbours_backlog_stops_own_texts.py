"""Bay's isle has only a radio, with 1% duty. Ten residents of Hill each write twenty short texts to Cai there, which is beyond Hill's share of the air.
The modem stops with duty to spare for "mail that has yet to be written". Ana in Bay then writes her first text, of 11 letters, to Ben on the isle.
Right: it takes that spare duty, and Ben has it within a minute. (CONTROL: each writes one, so that none waits.)"""

import base64
import os
import time

from apps import resident, send
from commands import OpenApp
from counties import Wifi, start, treaty
from listings import texts
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, harbor, until

Air(BASE + 18)
radio = modem(tcp=f"127.0.0.1:{BASE + 18}")
air = channel("quay", "isle").replace("duty = 0.1", "duty = 0.01")
region(gateway("quay", 0), radio, gateway("isle", 1), radio, air, name="bay")
region(gateway("depot", 2), name="hill")
treaty("bay", "hill", "--link", "quay", "depot")
HOMES = [("quay", "bay"), ("isle", "bay"), ("depot", "hill")]
WRITERS = [f"hal{n}" for n in range(10)]
places = {"ana": 0, "ben": 1, "cai": 1, **dict.fromkeys(WRITERS, 2)}
cards = {who: resident(who, *HOMES[i]) for who, i in places.items()}
for i, (name, county) in enumerate(HOMES):
    start(name, i, county)
apps = {who: Wifi(who, i) and OpenApp(who) for who, i in places.items()}
assert send("hal0", cards["cai"], "Hello", "delivered", 60)

for _ in range(1 if CONTROL else 20):
    for who in WRITERS:
        apps[who].write(cards["cai"], base64.b64encode(os.urandom(60)).decode())
time.sleep(35)
assert send("ana", cards["ben"], "How are you", "saved")
is_shown = until(lambda: time.sleep(1) or texts("ben", cards["ana"]), int(os.environ.get("WAIT_S", "60")))
said = harbor("status", f"127.0.0.1:{BASE + 2}").stdout.splitlines()
finish(
    is_shown,
    "Ben has her text within a minute",
    f"he has {is_shown}; the quay says {[it for it in said if 'duty' in it or 'as text' in it]}",
)
