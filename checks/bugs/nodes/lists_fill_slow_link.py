"""Quay's mirror is hall, over a link of 19,200 bit/s. Ana has 64 unconfirmed texts for someone who is away, and chats with Ben at hall.
Right: each short text costs the link under 3,500 bytes. Her whole list is copied to the mirror again for each. (CONTROL: she has no unconfirmed texts.)"""

import statistics
import time

from apps import app, friends, page, resident, send
from nodes import start_node
from proxies import Narrow, move_port
from regions import gateway, link, region
from rig import BASE, CONTROL, finish

RATE, TEXTS = 19_200, 15
region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall").replace("10_000_000", str(RATE)))
move_port("hall", BASE + 3, BASE + 12)
line = Narrow(BASE + 3, BASE + 12, RATE)
start_node("quay", 0, 30), start_node("hall", 1, 30)
friends("quay", "hall"), app("ana", "add", resident("cai", "quay"))
page("ana", 0), page("ben", 1), time.sleep(8)
for number in range(0 if CONTROL else 64):
    assert send("ana", "cai", f"Text {number}", "saved")
time.sleep(25)
before, waits = line.bytes[0], []
for number in range(TEXTS):
    start = time.monotonic()
    assert send("ana", "ben", f"Text {number}", "delivered", 60)
    waits.append(time.monotonic() - start), time.sleep(1)
each = (line.bytes[0] - before) // TEXTS
finish(
    each < 3500, "under 3,500 bytes a text", f"{each}, and a receipt after {statistics.median(waits):.1f} s"
)
