"""Two gateways are joined through the ridge, and by a backup link of 64 kbit/s. The ridge's store of 8 MiB holds a video for someone whose phone is off.
While it restarts, Ana's photo of 4 MB sets out by the backup, which needs nine minutes. The ridge comes back with no room for it. The photo should
arrive, or go on by the backup. In the control the ridge holds no video."""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from proxies import throttle
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, stop, until

RATE_BPS = 64_000


def links_up(i):
    return sum(each["up"] for each in (node_status(i) or {"node": {"links": []}})["node"]["links"])


def is_shown(name):
    return any(
        m["state"] == "received" and (m["file"] or {}).get("name") == name for m in lines("ben", "list", ana)
    )


carried = throttle(BASE + 10, BASE + 3, RATE_BPS)
region(
    gateway("quay", 0),
    gateway("isle", 1, address=f"127.0.0.1:{BASE + 10}", listen=f"127.0.0.1:{BASE + 3}"),
    gateway("ridge", 2, storage_mib=8),
    f'[[link]]\nname = "sat"\na = "quay"\nb = "isle"\ncarrier = "satellite"\nrate_bps = {RATE_BPS}\n',
    link("quay", "ridge") + link("isle", "ridge"),
)
ana, ben, dee = resident("ana", "quay"), resident("ben", "isle"), resident("dee", "ridge")
resident("eve", "ridge")
ridge = [node("quay"), node("isle"), node("ridge")][2]
assert until(lambda: links_up(0) == links_up(1) == 2, 30)
page("ana", 0), page("ben", 1)
assert until(lambda: [lines(who, "status")[0]["gateway"] for who in ("ana", "ben")] == ["quay", "isle"], 60)
assert send("ana", ben, "I'll send you the roof")
for name in "roof.jpg", "flood.mp4":
    open(name, "wb").write(os.urandom(4_000_000))
CONTROL or app("eve", "send", "--to", dee, "--file", "flood.mp4")
stop(ridge)
assert until(lambda: links_up(0) == 1, 30)
app("ana", "send", "--to", ben, "--file", "roof.jpg")
assert until(lambda: sum(carried) > 50_000, 60)
node("ridge")
assert until(lambda: links_up(0) == links_up(1) == 2, 30)
until(lambda: time.sleep(1) or is_shown("roof.jpg"), 70)
before = sum(carried)
until(lambda: time.sleep(1) or is_shown("roof.jpg"), 20)
finish(
    is_shown("roof.jpg") or sum(carried) - before > 50_000,
    "the photo has come, or is on its way by the backup",
    f"shown: {is_shown('roof.jpg')}; the backup has carried {sum(carried) - before} B in the last 20 s; the ridge drops {node_status(2)['node']['drops']}",
)
