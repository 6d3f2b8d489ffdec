"""Ana's app leaves the quay, which is cut off, for the hall. Over a minute later the quay is back and the hall is cut off, and she sends an emergency.
Right: her app looks at the quay when that is 30 s old. (CONTROL: the quay was off at first, so her app has not found it cut off.)"""

import time

from apps import lines, resident, send
from desks import attach
from line import keep_apps_where_they_are
from nodes import node
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

region(
    gateway("quay", 0),
    gateway("hall", 1),
    *[gateway(f"far{i}", 10 + i, x_km=50 + i) for i in range(5)],
    gateway("east", 20, kind="relay", apps=None),
    gateway("west", 21, kind="relay", apps=None),
    link("quay", "east"),
    link("hall", "west"),
    *[link("far0", name) for name in ("east", "west", "far1", "far2", "far3", "far4")],
)
resident("ana", "far4")
ben = resident("ben", "far0")
for i in range(5):
    node(f"far{i}")
attach("ben", 1)
keep_apps_where_they_are(*range(10, 15))
if not CONTROL:
    node("quay"), attach("ana", 0)
node("hall")
west = node("west")
if CONTROL:
    attach("ana", 0), node("quay")
assert until(lambda: lines("ana", "status")[0]["gateway"] == "hall", 90)
time.sleep(70)
node("east")
time.sleep(5)
kill(west)
time.sleep(2)
start = time.monotonic()
assert send("ana", ben, "The water is rising", "delivered", 150, "--emergency")
took = time.monotonic() - start
finish(took < 50, "it is delivered within 50 s", f"after {took:.0f} s")
