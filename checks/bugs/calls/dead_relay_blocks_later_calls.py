"""Only radio joins two desks, through either of two relays. Nobody is at Maria's laptop in the hall, and Tom's app runs on the hill.
Ana calls. The relay that has taken the move of her call loses its power before it has passed that on. The other relay works, and Dee then calls.
Right: both calls reach Tom within minutes, as an emergency text does. (CONTROL: that relay loses its power a little later, when it holds nothing.)"""

import os
import time

from apart import keep_apart
from apps import app, resident, send
from desks import appoint_desks, attach, queue
from nodes import node_status, start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, kill, until

DUTY, WATCH_S = os.environ.get("DUTY", "0.01"), int(os.environ.get("WATCH", 240))


class Ridge(Air):
    """Once it is armed, the next relay to send a long frame dies in the middle of it."""

    is_armed, victim = False, None

    def write(self, fd, frame):
        sender = self.frames[-1][0]
        if self.is_armed and self.victim is None and len(self.frames[-1][1]) > 100 and sender in relays:
            self.victim = sender
            if not CONTROL:
                self.deaf.add(sender)
                kill(relays[sender])
        if sender not in self.deaf:
            super().write(fd, frame)


Air(BASE + 12)
ridge, relays = Ridge(BASE + 13), {}
low, high = modem(tcp=f"127.0.0.1:{BASE + 12}"), modem(channel="ridge", tcp=f"127.0.0.1:{BASE + 13}")
channels = channel("hall", "mast", "tower") + channel("hill", "mast", "tower").replace("bay", "ridge")
region(
    gateway("hall", 0) + low,
    gateway("hill", 1) + high,
    gateway("mast", 2, kind="radio", apps=None) + low + high,
    gateway("tower", 3, kind="radio", apps=None) + low + high,
    channels.replace("duty = 0.1", f"duty = {DUTY}"),
)
appoint_desks({"maria": "hall", "tom": "hill"})
for who in "ana", "dee", "ben":
    resident(who, "hall")
app("ben", "add", resident("cai", "hill"))
keep_apart(hall=["maria", "ana", "dee", "ben"], hill=["tom", "cai"])
start_first("hall", "hill")
assert until(lambda: ridge.modems, 20)
for name in "mast", "tower":
    [relay] = start_first(name)
    assert until(lambda: len(ridge.modems) > len(relays) + 1, 20)
    relays[ridge.modems[-1]] = relay
attach("maria", 0), attach("tom", 1), attach("cai", 2), attach("ana", 3), attach("dee", 4)
time.sleep(20)
app("ana", "call", "The water is in the house")
time.sleep(50)
ridge.is_armed = True
assert until(lambda: ridge.victim, 90)
if CONTROL:
    time.sleep(30)
    kill(relays[ridge.victim])
assert send("ben", "cai", "Do you read me?", "delivered", 120, "--emergency")
app("dee", "call", "A tree is on the car")
has_both = until(lambda: len(queue("tom")) == 2 or time.sleep(3), WATCH_S)
crossed = send("ben", "cai", "And now?", "delivered", 60, "--emergency")
finish(
    has_both,
    "both calls go on to Tom by the other relay",
    f"{WATCH_S} s after Dee's call Tom has {queue('tom')} and Maria {queue('maria')}; "
    f"the hall's problems are {node_status(0)['problems']}; an emergency text then crossed: {crossed}",
)
