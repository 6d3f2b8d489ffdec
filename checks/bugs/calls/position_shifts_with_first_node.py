"""The operator corrects the place of the region's first gateway. A resident whose app has been closed since then calls with their position.
The desk shows a position that is off by as much as that gateway moved. Right: the caller's own position. (Control: another gateway is corrected.)"""

import math
import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(
    gateway("hall", 0, x_km=None, latitude=44.301, longitude=-68.0),
    gateway("hill", 1, x_km=None, latitude=44.402, longitude=-68.0),
    gateway("quay", 2, x_km=None, latitude=44.25, longitude=-68.05),
    link("hall", "quay"),
    link("hall", "hill"),
)
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
resident("ana", "quay")
old, new = ("44.402", "44.422") if CONTROL else ("44.301", "44.321")
text = open("cove.toml").read()
assert old in text
open("cove.toml", "w").write(text.replace(old, new))
time.sleep(1.1)
if harbor("region", "sign", "cove.toml", "cove", must=False).returncode:
    finish(True, "the right position, or a refusal to sign", "a refusal")
node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(2), 10)
take_plan("maria")
page("maria", 0)
app("ana", "call", "--at", "44.2520, -68.0510", "We are on the roof")
place = lines("maria", "calls")[0]["call"]["position"]
at = place and place["degrees"]
off_m = at and 111_200 * math.hypot(
    at["latitude"] - 44.252, (at["longitude"] + 68.051) * math.cos(math.radians(44.25))
)
finish(
    not at or off_m < 50,
    "the desk shows 44.2520, -68.0510",
    f"it shows {at}, which is {off_m or 0:.0f} m away",
)
