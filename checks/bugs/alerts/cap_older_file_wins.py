"""An alerter works through a folder of CAP files, and not in the order of their `sent`.
In the control, the files are issued in that order."""

import os
import time

from office import cap, info, sirens
from rig import app, finish, gateway, harbor, link, node, node_status, page, region, resident, until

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
resident("nia", "north"), resident("sam", "south")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 10)
page("desk", 0), page("nia", 1), page("sam", 2)
order = (lambda files: files) if CONTROL else reversed
assert cap("dam-1", -30, "Alert", [], info("Dam watch", SOUTH)).returncode == 0
for file in order(
    [
        ("dam-2", -20, "Update", [("dam-1", -30)], info("The dam is holding, stay at home", SOUTH)),
        (
            "dam-3",
            -1,
            "Update",
            [("dam-1", -30), ("dam-2", -20)],
            info("The dam has failed, leave now", SOUTH),
        ),
    ]
):
    cap(*file)
south = sirens("sam")
assert cap("gas-1", -30, "Alert", [], info("Gas leak", NORTH)).returncode == 0
for file in order(
    [
        ("gas-2", -20, "Update", [("gas-1", -30)], info("The gas leak is spreading", NORTH)),
        ("gas-3", -1, "Cancel", [("gas-1", -30), ("gas-2", -20)]),
    ]
):
    cap(*file)
north = sirens("nia")
finish(
    len(south) == 1 and "leave now" in south[0] and not north,
    "the latest word stands: 'leave now' in the south, and nothing in the north",
    f"south has {south}, north has {north}",
)
