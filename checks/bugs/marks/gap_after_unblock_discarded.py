"""Ana blocks Ben and unblocks him, and he writes nothing meanwhile. Later he sends a photo and a text, which overtakes it.
The photo's place must be pending, not said to be thrown away. (CONTROL: she never blocks him.)"""

import os
import time

from apps import app, friends, lines, page, send
from nodes import node
from proxies import FarWifi
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0))
wifi = FarWifi(bytes_per_s=100_000)
ana, ben = friends("quay", "quay")
node("quay"), page("ana", 0), page("ben", 1)
assert send("ben", "ana", "Hello")
for level in [] if CONTROL else ["blocked", "accepted"]:
    app("ana", "trust", "ben", level)
time.sleep(10)
open("photo.jpg", "wb").write(os.urandom(500_000))
app("ben", "send", "--to", "ana", "--until", "waiting", "--file", "photo.jpg")
assert send("ben", "ana", "Here is the roof")
early = lines("ana", "list", "ben")[1]["state"]
came = until(lambda: lines("ana", "list", "ben")[1]["file"], 60)
finish(
    early == "pending",
    "the photo's line is pending",
    f"it said {early}, and the photo {'then came' if came else 'never came'}",
)
