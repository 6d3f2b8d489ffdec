"""Ana types positions into "Send a position": degrees and minutes with a semicolon, which `send --at` reads rightly, and a geo: link
that has its place after `q=`. The page sends 41, 29.4 and 0, 0 with no warning. Right: the place, or a refusal. (CONTROL: plain decimals.)"""

import time

from apps import lines, page
from browser import Browser
from rig import CONTROL, finish, until
from screens import click, metres
from villages import know, one_gateway

TYPED = (
    ["41.49; -71.31", "geo:41.49,-71.31?z=12"]
    if CONTROL
    else ["41° 29.400; -71° 18.600", "geo:0.0,0.0?q=41.49,-71.31(Home)"]
)
_, cards = one_gateway("ana", "ben", x_km=None, latitude=41.5, longitude=-71.3)
know("ana", cards, "ben"), know("ben", cards, "ana")
page("ana", 0), page("ben", 1)
screen = Browser("ana")
screen.open_chat()
for typed in TYPED:
    click(screen, "#send-position"), click(screen, "dialog fieldset > :last-child input")
    screen.fill_in("dialog input[dir=ltr]", typed)
    until(lambda: not screen.js("Boolean(document.querySelector('dialog[open]'))"), 10)
    screen.js("document.querySelectorAll('dialog').forEach(it => it.close())"), time.sleep(2)
assert until(lambda: all(it["state"] == "delivered" for it in lines("ana", "list", "ben")), 60)
got = [it["item"]["at"] for it in lines("ben", "list", "ana")]
assert len(got) == 2 or not CONTROL
finish(
    all(metres(at, 41.49, -71.31) < 10 for at in got),
    "41.49, -71.31 each time, or a refusal",
    f"Ben gets {got}",
)
