"""A warning tells both shores to leave. Its Update has a block for each shore, and still tells both to leave. Nobody may be told that the warning is cancelled.
In the control, the Update has one block, as the warning had."""

import os
import time

from office import box, cap, headlines, placed_info
from rig import app, finish, gateway, harbor, lines, link, node, node_status, page, region, resident, until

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
assert cap("tide-1", -30, "Alert", [], placed_info("Leave now", "The coast", box(43.9, 44.4))).returncode == 0
assert until(lambda: headlines("nia") and headlines("sam"), 30)
shores = (
    [("The coast", box(43.9, 44.4))]
    if CONTROL
    else [("North shore", box(44.2, 44.4)), ("South shore", box(43.9, 44.1))]
)
assert (
    cap(
        "tide-2", -1, "Update", [("tide-1", -30)], *(placed_info("Leave at once", *shore) for shore in shores)
    ).returncode
    == 0
)
assert until(lambda: headlines("nia") == headlines("sam") == ["Leave at once"], 30)
news = [
    (who, a["state"], a["wordings"][0]["text"])
    for who in ("nia", "sam")
    for a in lines(who, "alert", "list")
    if a["is_news"]
]
finish(all(state == "current" for _, state, _ in news), "no resident has news of a cancellation", news)
