"""An Alert has two blocks: one for the north that is effective now, and "Leave now" for the south, which is effective only in 12 hours.
The south must not be told to leave yet, or the file must be refused. In the control, the file has only the south block."""

import os
import time

from office import at, box, cap, headlines, placed_info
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
south = placed_info("Leave now", "South shore", box(43.9, 44.1), 900, f"<effective>{at(720)}</effective>")
done = cap(
    "tide-1",
    -1,
    "Alert",
    [],
    *([] if CONTROL else [placed_info("Flood watch", "North shore", box(44.2, 44.4))]),
    south,
)
time.sleep(4)
finish(
    not headlines("sam"),
    "the south has no siren 12 hours early",
    f"exit {done.returncode}, warnings {done.stderr.strip()!r}; south has {headlines('sam')}",
)
