"""Hill's texts for Bay's isle are beyond their share of a channel with 1% duty, and wait at Bay's quay, which has duty to spare. The quay is restarted.
Ana in Bay then writes her first text, of 11 letters, to Ben on the isle.
Right: it takes that spare duty. (CONTROL: no restart. With PLAN=1, an unchanged plan is published in place of the restart.)"""

import base64
import os
import time

from apps import app, resident, send
from commands import OpenApp
from counties import Wifi, operator, start, treaty
from listings import texts
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, harbor, stop, until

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
quay, *_ = [start(name, i, county) for i, (name, county) in enumerate(HOMES)]
apps = {who: Wifi(who, i) and OpenApp(who) for who, i in places.items()}
resident("clerk", *HOMES[0]), Wifi("clerk", 0)
assert send("hal0", cards["cai"], "Hello", "delivered", 60)

for _ in range(20):
    for who in WRITERS:
        apps[who].write(cards["cai"], base64.b64encode(os.urandom(60)).decode())
time.sleep(35)
if os.environ.get("PLAN"):
    operator("bay", "sign"), app("clerk", "--region", "bay/region.plan", "publish")
elif not CONTROL:
    stop(quay), start("quay", 0, "bay")
time.sleep(20)
assert send("ana", cards["ben"], "How are you", "saved")
is_shown = until(lambda: time.sleep(1) or texts("ben", cards["ana"]), int(os.environ.get("WAIT_S", "120")))
said = harbor("status", f"127.0.0.1:{BASE + 2}").stdout.splitlines()
finish(
    is_shown,
    "Ben has her text within two minutes",
    f"he has {is_shown}; the quay says {[it for it in said if 'duty' in it or 'as text' in it]}",
)
