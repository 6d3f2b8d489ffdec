"""The alerter's laptop is three hours slow, and its gateway's clock is right. It opens a CAP file that expired two hours ago.
Right: nobody is warned. (CONTROL: its clock is right.)"""

import os
import time

from office import cap, info, sirens
from rig import (
    app,
    finish,
    gateway,
    harbor,
    link,
    node,
    node_status,
    page,
    region,
    resident,
    until,
    wrong_clock,
)

CONTROL = os.environ.get("CONTROL")
NORTH, SOUTH = (
    "44.2,-68.1 44.4,-68.1 44.4,-67.9 44.2,-67.9 44.2,-68.1",
    "43.9,-68.1 44.1,-68.1 44.1,-67.9 43.9,-67.9 43.9,-68.1",
)


region(
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    link("north", "south"),
)
harbor("region", "alerter", "cove.toml", "County", resident("desk", "north"))
time.sleep(1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card")
resident("nia", "north")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 10)
page("desk", 0, env=wrong_clock("+0" if CONTROL else "-3h")), page("nia", 1)
done = cap("gale-1", -240, "Alert", [], info("Tsunami: leave now", NORTH, -120))
time.sleep(3)
finish(
    not sirens("nia"),
    "nobody is warned",
    f"the command gives {done.returncode, done.stderr}, and the resident has {sirens('nia')}",
)
