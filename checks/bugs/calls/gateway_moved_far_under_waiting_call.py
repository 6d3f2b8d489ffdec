"""A resident calls with her position at a gateway in a van, which is cut off. The van is then driven 25 km to the town, where its link comes up,
and the operator signs a plan with its new place. Right: the desk shows the position that she gave, or none. (Control: the van is driven 5 km.)"""

import math
import os
import shutil

from rig import (
    app,
    finish,
    gateway,
    harbor,
    lines,
    link,
    node,
    node_status,
    page,
    region,
    resident,
    sign,
    until,
)

region(
    gateway("hall", 0, x_km=None, latitude=44.53, longitude=-68.0),
    gateway("van", 1, x_km=None, latitude=44.3, longitude=-68.01),
    link("hall", "van"),
)
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall")), sign()
resident("ana", "van")
shutil.copytree("cove/nodes", "sites/nodes")
node("van", "sites")
assert until(lambda: node_status(1), 20)
app("ana", "call", "--at", "44.3010, -68.0110", "--until", "saved", "We are on the roof")
text = open("cove.toml").read()
assert "44.3\n" in text
open("cove.toml", "w").write(text.replace("44.3\n", "44.345\n" if os.environ.get("CONTROL") else "44.525\n"))
sign()
app("maria", "--region", "cove/region.plan", "card")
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
