"""Ana closes her app while a photo is going up. Four days later she opens it, the photo goes with a whole lifetime, and a text overtakes it.
Ben must see its place as pending, not as missing. Needs libfaketime. (CONTROL: one day passes.)"""

import os
import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node
from proxies import FarWifi
from regions import gateway, region
from rig import CONTROL, finish, kill, spawn, until

region(gateway("quay", 0))
wifi = FarWifi(bytes_per_s=100_000)
ana, ben = friends("quay", "quay")
quay = node("quay")
assert send("ana", "ben", "Hello", "saved") and lines("ben", "list", "ana")
open("photo.jpg", "wb").write(os.urandom(1_500_000))
assert app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--timeout-s", 3, must=False).returncode == 6
kill(quay)
env = wrong_clock("+1d" if CONTROL else "+4d")
spawn("quay", "node", "cove/nodes/quay/node.toml", env=env), page("ana", 0, env=env), page("ben", 1, env=env)
assert send("ana", "ben", "Here is the roof")
time.sleep(2)
early, photo = [m["state"] for m in lines("ben", "list", "ana")][1], lines("ana", "list", "ben")[1]["state"]
came = until(lambda: lines("ben", "list", "ana")[1]["file"], 60)
finish(
    early != "missing" or not came,
    "a photo that is on its way is pending",
    f"Ben's line said {early} while Ana's said {photo}, and the photo {'then came' if came else 'never came'}",
)
