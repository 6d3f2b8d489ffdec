"""A hundred residents of a shelter each have a photo of 100 KB waiting, and share a Wi-Fi of 500 kbit/s, which carries them all in 160 s.
Most must have theirs within 360 s. (CONTROL: ten residents have 1 MB each.)"""

import os
import time

from apps import app, page, resident
from nodes import node, node_status
from proxies import Narrow, move_port
from regions import gateway, region
from rig import BASE, CONTROL, finish, spawn, until

crowd = [f"r{n}" for n in range(10 if CONTROL else 100)]
region(gateway("quay", 0, storage_mib=2048))
resident("ana", "quay")
cards = [resident(who, "quay") for who in crowd]
move_port("quay", BASE + 1, BASE + 14), node("quay")
wifi = Narrow(BASE + 1, BASE + 14, 10**10)
assert until(lambda: node_status(0), 10)
ana = page("ana", 0)
open("photo.bin", "wb").write(os.urandom(10_000_000 // len(crowd)))
for card in cards:
    app("ana", "send", "--to", card, "--file", "photo.bin")
ana.kill()
wifi.bps, wifi.bytes, wifi.connections = 500_000, [0, 0], 0
for who in crowd:
    spawn(who, "app", "--folder", who, "follow")
start, served = time.monotonic(), lambda: sum('"received"' in open(who + ".log").read() for who in crowd)
until(lambda: time.sleep(2) or served() >= 0.9 * len(crowd), 360)
finish(
    served() >= 0.9 * len(crowd),
    "nine in ten have their photo within 360 s",
    f"{served()} of {len(crowd)} after {time.monotonic() - start:.0f} s, when {wifi.bytes[1] / 1e6:.1f} MB had come down in {wifi.connections} connections",
)
