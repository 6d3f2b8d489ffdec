"""Thirty texts are saved at Hall and wait for the radio. Their sender's phone dies, and then Hall is destroyed. Shed, on Wi-Fi beside it and on the same
channel, must send them all. In the control Hall stands."""

import base64
import os
import time

from apps import friends, lines, page, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, kill, until


def count_shown() -> int:
    return sum(line["text"] in texts for line in lines("ben", "list", "ana"))


NAMES = ("hall", "shed", "quay")
air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
sites = (part for place, name in enumerate(NAMES) for part in (gateway(name, place), tnc))
region(*sites, link("hall", "shed"), channel(*NAMES).replace("duty = 0.1", "duty = 1.0"))
ana, ben = friends("hall", "quay")
hall, _, _ = map(node, NAMES)
assert until(lambda: all(map(node_status, range(3))), 20)
phone, _ = page("ana", 0), page("ben", 1)
assert send("ana", "ben", "Are you there?", seconds=90) and lines("ana", "status")[0]["gateway"] == "hall"
texts = [base64.b64encode(os.urandom(700)).decode() for _ in range(30)]
assert all(send("ana", "ben", text, "saved") for text in texts)
kill(phone)
time.sleep(10)
if not CONTROL:
    kill(hall)
is_whole = until(lambda: count_shown() == len(texts) or time.sleep(2), 240)
finish(is_whole, "Ben has all 30 saved texts within 240 s", f"he has {count_shown()}")
