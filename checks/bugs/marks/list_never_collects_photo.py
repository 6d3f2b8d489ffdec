"""A photo waits for Ben, whose app is closed, on a Wi-Fi of 10 Mbit/s. `harbor app list` says that it first collects waiting mail,
so it must show the photo. (CONTROL: the Wi-Fi has no limit.)"""

import os
import time

from apps import app, friends, lines, page
from nodes import node
from proxies import FarWifi
from regions import gateway, region
from rig import CONTROL, finish

region(gateway("quay", 0))
wifi = FarWifi()
ana, ben = friends("quay", "quay")
node("quay"), page("ana", 0)
open("photo.jpg", "wb").write(os.urandom(1_500_000))
app("ana", "send", "--to", "ben", "--file", "photo.jpg")
wifi.bytes_per_s = None if CONTROL else 1_250_000
runs = []
for _ in range(10):
    done = app("ben", "list", "ana", must=False)
    runs.append((done.returncode, done.stdout.count("photo.jpg")))
    time.sleep(2)
state = lines("ana", "list", "ben")[0]["state"]
finish(
    runs[0] == (0, 1),
    "the first `list` shows the photo, which takes 1.2 s on this Wi-Fi",
    f"{sum(n for _, n in runs)} of 10 runs showed it, with exit codes {sorted({code for code, _ in runs})}; the sender sees {state}",
)
