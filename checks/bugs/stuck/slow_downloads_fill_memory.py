"""Sixteen residents of a shelter each have a video of 8 MB waiting, and share a Wi-Fi of 1 Mbit/s. The gateway's memory must stay within
its 64 MiB, and not grow by a video every 30 s. (CONTROL: the Wi-Fi has 20 Mbit/s.)"""

import os
import time

from apps import app, lines, page, resident
from nodes import node, node_status
from proxies import Narrow, move_port
from regions import gateway, region
from rig import BASE, CONTROL, finish, stop, until

region(gateway("quay", 0, storage_mib=2048))
resident("ana", "quay")
cards = [resident(f"r{n}", "quay") for n in range(16)]
move_port("quay", BASE + 1, BASE + 14)
quay, wifi = node("quay"), Narrow(BASE + 1, BASE + 14, 10**10)
assert until(lambda: node_status(0), 10)
ana = page("ana", 0)
open("video.bin", "wb").write(os.urandom(8_000_000))
for card in cards:
    app("ana", "send", "--to", card, "--file", "video.bin")
ana.kill(), stop(quay)
quay, wifi.bps = node("quay"), 20_000_000 if CONTROL else 1_000_000
assert until(lambda: node_status(0), 20)
for n in range(16):
    page(f"r{n}", 1 + n)


def memory():
    return int(open(f"/proc/{quay.pid}/status").read().split("RssAnon:")[1].split()[0]) // 1024


seen = []


def collected():
    return sum(bool(lines(f"r{n}", "list")) for n in range(16))


while len(seen) < 12 and collected() < 16:
    time.sleep(30), seen.append(memory())
finish(
    max(seen) <= 64, "at most 64 MiB of memory", f"MiB every 30 s: {seen}; videos collected: {collected()}"
)
