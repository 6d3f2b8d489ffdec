"""Two gateways are joined by fiber through a relay, and by a backup link of 64 kbit/s. The relay restarts, and in those seconds Ana sends a photo of 4 MB,
which needs over eight minutes on the backup. Once the fiber is back the photo should arrive by it. In the control she sends just after it is back."""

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


throttle(BASE + 10, BASE + 3, RATE_BPS)
region(
    gateway("quay", 0),
    gateway("isle", 1, address=f"127.0.0.1:{BASE + 10}", listen=f"127.0.0.1:{BASE + 3}"),
    gateway("ridge", 2, kind="relay", apps=None),
    f'[[link]]\nname = "sat"\na = "quay"\nb = "isle"\ncarrier = "satellite"\nrate_bps = {RATE_BPS}\n',
    (link("quay", "ridge") + link("isle", "ridge")).replace("wifi", "fiber"),
)
ana, ben = resident("ana", "quay"), resident("ben", "isle")
ridge = [node("quay"), node("isle"), node("ridge")][2]
assert until(lambda: links_up(0) == links_up(1) == 2, 30)
page("ana", 0), page("ben", 1)
assert until(lambda: [lines(who, "status")[0]["gateway"] for who in ("ana", "ben")] == ["quay", "isle"], 60)
assert send("ana", ben, "I'll send you the roof")
for name in "roof.jpg", "later.jpg":
    open(name, "wb").write(os.urandom(4_000_000))
stop(ridge)
assert until(lambda: links_up(0) == 1, 30)
if not CONTROL:
    app("ana", "send", "--to", ben, "--file", "roof.jpg")
node("ridge")
assert until(lambda: links_up(0) == links_up(1) == 2, 30)
time.sleep(3)
if CONTROL:
    app("ana", "send", "--to", ben, "--file", "roof.jpg")
app("ana", "send", "--to", ben, "--file", "later.jpg")
finish(
    until(lambda: time.sleep(1) or is_shown("roof.jpg"), 75),
    "the photo arrives within 75 s of the fiber's return",
    f"shown={is_shown('roof.jpg')}, and a later one of the same size shown={is_shown('later.jpg')}",
)
