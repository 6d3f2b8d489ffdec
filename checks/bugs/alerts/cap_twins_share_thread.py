"""Two separate warnings have the same stock text for phones and no expiry. Their polygons differ, and both hold the north gateway. They are issued one after the other.
The first is then cancelled, and the second must stay in force. In the control, their texts differ."""

import os
import time

from office import box, cap, headlines, placed_info
from rig import app, finish, gateway, harbor, link, node, node_status, page, region, resident, until

CONTROL = os.environ.get("CONTROL")


region(
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    link("north", "south"),
)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "north"))
time.sleep(1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card")
resident("nia", "north"), resident("sam", "south")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 30)
page("nia", 1), page("sam", 2)
for n, area in enumerate([box(44.2, 44.4), box(44.25, 44.6)]):
    text = f"<parameter><valueName>CMAMlongtext</valueName><value>Flash flood. Move to high ground{n if CONTROL else ''}</value></parameter>"
    assert (
        cap(
            f"river-{n}", -30 + n, "Alert", [], placed_info("Flood", f"River {n}", area, None, text)
        ).returncode
        == 0
    )
assert until(lambda: headlines("nia"), 30)
done = cap("end-0", -1, "Cancel", [("river-0", -30)])
time.sleep(4)
finish(
    headlines("nia"),
    "the second warning stays in force",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; north has {headlines('nia')}",
)
