"""Ana and Zoe have one home and, by chance, one hint. Zoe's phone is off. Ana is sent photos, and gets every one.
Other residents' texts should still be taken and delivered at that gateway. In the control Zoe's hint is another."""

import os
import time

from apps import app, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill").replace("10_000_000", "100_000_000"))
seen = {}
for n in range(5000):  # Among 300 neighbours, two share a hint about half of the time.
    card = resident(who := f"r{n}", "quay")
    if (
        hint := card.split(":")[1][:3]
        + str("ABCDEFGHIJKLMNOPQRSTUVWXYZ234567".index(card.split(":")[1][3]) >> 4)
    ) in seen:
        break
    seen[hint] = who
first, second = seen.pop(hint), who
others = list(seen.values())
os.rename(first, "ana"), os.rename(others.pop() if CONTROL else second, "zoe")
os.rename(others.pop(), "cai"), os.rename(others.pop(), "dee")
ana, dee = (app(who, "card").stdout.strip() for who in ("ana", "dee"))
resident("ben", "hill")
node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
app("zoe", "status")  # Zoe was here once.
page("ana", 0), page("ben", 1), page("cai", 2), page("dee", 3)
assert send("cai", dee, "Before")
photos = 0
for n in range(20):
    open("photo.bin", "wb").write(os.urandom(3_000_000))
    if app(
        "ben",
        "send",
        "--to",
        ana,
        "--file",
        "photo.bin",
        "--until",
        "delivered",
        "--timeout-s",
        30,
        must=False,
    ).returncode:
        break
    photos += 1
time.sleep(20)
local = app(
    "cai", "send", "--to", dee, "--until", "delivered", "--timeout-s", 30, "After", must=False
).returncode
far = app(
    "ben", "send", "--to", dee, "--until", "delivered", "--timeout-s", 60, "From the hill", must=False
).returncode
store = node_status(0)["node"]["store"]
finish(
    local == far == 0,
    "two other residents' texts are delivered (exit codes 0 and 0)",
    f"after {photos} delivered photos of 3 MB, exit codes {local} and {far}; quay is {store['live_bytes'] * 100 // store['quota_bytes']}% full, "
    f"with drops {node_status(0)['node']['drops']}",
)
