"""A resident calls with her position at a gateway in a van, which is cut off. The van is then driven 25 km to the town, where its link comes up,
and the operator signs a plan with its new place. Right: the desk shows the position that she gave, or none. (Control: the van is driven 5 km.)"""

import math
import shutil

from apps import app, lines, page, resident, take_plan
from nodes import node, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(
    gateway("hall", 0, x_km=None, latitude=44.53, longitude=-68.0),
    gateway("van", 1, x_km=None, latitude=44.3, longitude=-68.01),
    link("hall", "van"),
)
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
resident("ana", "van")
shutil.copytree("cove/nodes", "sites/nodes")
start_node("van", 1, within_s=20, of="sites")
app("ana", "call", "--at", "44.3010, -68.0110", "--until", "saved", "We are on the roof")
text = open("cove.toml").read()
assert "44.3\n" in text
open("cove.toml", "w").write(text.replace("44.3\n", "44.345\n" if CONTROL else "44.525\n"))
sign()
take_plan("maria")
node("hall")
page("maria", 0)
call = until(lambda: lines("maria", "calls"), 90)[0]["call"]
at = call["position"] and call["position"]["degrees"]
off_km = at and 111.2 * math.hypot(
    at["latitude"] - 44.301, (at["longitude"] + 68.011) * math.cos(math.radians(44.3))
)
finish(
    not at or off_km < 0.05,
    "the desk shows 44.3010, -68.0110",
    at and f"it shows {at['latitude']:.4f}, {at['longitude']:.4f}, which is {off_km:.1f} km away",
)
