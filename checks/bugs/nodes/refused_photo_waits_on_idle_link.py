"""A link of 2 Mbit/s joins Hall to Quay, and nothing has a fault. A video for Zoe, whose phone is off, fills Quay's room for files, so six photos of 2 MB
for six others there wait at Hall. Zoe and all six then open their apps, and Quay is empty. The photos need 50 s of the link in all.
Right: all are shown within 150 s. (CONTROL: Quay has 512 MiB, and refuses none.)"""

import os
import time

from apart import at, counts, open_at, report, site, start_all
from apps import resident
from listings import received
from proxies import Narrow
from regions import link, region
from rig import BASE, CONTROL, finish, until

line = Narrow(BASE + 3, BASE + 13, 2_000_000)
region(
    site("hall", 0, storage_mib=512),
    site("quay", 1, storage_mib=512 if CONTROL else 16, listen=f"127.0.0.1:{BASE + 13}"),
    link("hall", "quay").replace("10_000_000", "2_000_000"),
)
start_all("hall", "quay")
ana, _, zoe = resident("ana", "hall"), resident("cai", "quay"), resident("zoe", "quay")
readers = [f"reader{n}" for n in range(6)]
cards = {who: resident(who, "quay") for who in readers}
open("video.bin", "wb").write(os.urandom(8_000_000))
at(1, "cai", "send", "--to", zoe, "--file", "video.bin")
for who in readers:
    open("photo.bin", "wb").write(os.urandom(2_000_000))
    at(0, "ana", "send", "--to", cards[who], "--file", "photo.bin")
time.sleep(90)
for who in "zoe", "cai", *cards:
    open_at(1, who)
start, before = time.monotonic(), sum(line.bytes)
shown = lambda: sum(len(received(who, ana)) for who in cards)  # noqa: E731
until(lambda: time.sleep(3) or shown() == 6, 150)
finish(
    shown() == 6,
    "all 6 are shown within 150 s",
    f"{shown()} after {time.monotonic() - start:.0f} s, in which the link was busy for {(sum(line.bytes) - before) / 250_000:.0f} s; "
    f"Quay counts {counts(1)['drops']}, and Hall lists {report(0)['problems']}",
)
