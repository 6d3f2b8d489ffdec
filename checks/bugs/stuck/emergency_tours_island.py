"""The fiber is cut, and eight gateways that Wi-Fi joins are an island. Ana sends an emergency to Zoe, whose phone is off, and Cai then sends Ana a photo that
needs 25 s on her Wi-Fi. Her app looks at each gateway for 11 s, and has forgotten the first before it has seen the last, so it never rests.
Right: the photo arrives between two looks. (CONTROL: she sends Zoe an ordinary text.)"""

import os
import time

from apps import lines, page, resident, send
from nodes import node
from proxies import Narrow, move_port
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, spawn, until

ISLAND, ALL = 8, 64
visits: list[str] = []


def look() -> bool:
    """True once she has the photo."""
    here = lines("ana", "status")[0]["gateway"]
    if here and visits[-1:] != [here]:
        visits.append(here)
    time.sleep(1)
    return any(line["file"] for line in lines("ana", "list", cai))


region(
    *(gateway(f"g{i}", 10 + i) for i in range(ALL)),
    *(link(f"g{i}", f"g{i + 1}") for i in range(ALL - 1)),
)
for i in range(ISLAND):
    port = BASE + 3 * (10 + i) + 1
    move_port(f"g{i}", port, BASE + 1000 + i)
    Narrow(port, BASE + 1000 + i, 800_000)
    node(f"g{i}")
ana, cai, zoe = (resident(who, "g0") for who in ("ana", "cai", "zoe"))
page("ana", 0), page("cai", 1)
assert send("cai", ana, "hello")
assert until(lambda: look() or len(set(visits)) == ISLAND, 240), visits
until(look, 45)
assert send("ana", zoe, "Are you safe?", "saved", 20, *([] if CONTROL else ["--emergency"]))
time.sleep(45)
visits.clear()
open("photo", "wb").write(os.urandom(2_500_000))
spawn("cai", "app", "--folder", "cai", "send", "--to", ana, "--file", "photo", "--timeout-s", 200)
start = time.monotonic()
has_photo = until(look, 180)
finish(
    has_photo,
    "the photo arrives",
    f"arrived={has_photo} after {time.monotonic() - start:.0f} s, in which she was at {' '.join(visits)}",
)
