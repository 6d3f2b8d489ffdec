"""Ana last attached at a shelter, and her phone is now off. Friends send her 30 photos. One absent mailbox should not shut her
home gateway to everybody's texts. In the control she was last at home."""

import os
import time

from apps import app, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until


def fast(a, b):
    return link(a, b).replace("10_000_000", "100_000_000")


region(
    gateway("quay", 0),
    gateway("shelter", 1),
    gateway("hill", 2, storage_mib=512),
    fast("quay", "shelter"),
    fast("quay", "hill"),
)
ana, cai, dee = (resident(who, "quay") for who in ("ana", "cai", "dee"))
friends = ["ben", "eve", "fay"]
for who in friends:
    resident(who, "hill")
names = ["quay", "shelter"] if CONTROL else ["shelter", "quay"]
node(names[0])
assert until(lambda: app("ana", "status", must=False).returncode == 0, 30)
node(names[1]), node("hill")
assert until(lambda: all(node_counts(i).get("reachable_nodes") == 3 for i in range(3)), 30)
page("cai", 0), page("dee", 1)
assert send("cai", dee, "Before")
photos = 0
for who in friends * 10:
    open("photo.bin", "wb").write(os.urandom(3_000_000))
    photos += (
        app(who, "send", "--to", ana, "--file", "photo.bin", "--until", "saved", must=False).returncode == 0
    )
    time.sleep(0.5)


def full(i):
    return (s := node_status(i)["node"]["store"])["live_bytes"] * 100 // s["quota_bytes"]


until(lambda: full(0) >= 82, 40)
local = app(
    "cai", "send", "--to", dee, "--until", "delivered", "--timeout-s", 30, "After", must=False
).returncode
far = app(
    "ben", "send", "--to", dee, "--until", "delivered", "--timeout-s", 60, "From the hill", must=False
).returncode
finish(
    local == far == 0,
    "two other residents' texts are delivered (exit codes 0 and 0)",
    f"after {photos} saved photos of 3 MB, exit codes {local} and {far}; quay, shelter and hill are {[full(i) for i in range(3)]}% full; "
    f"quay drops {node_status(0)['node']['drops']}",
)
