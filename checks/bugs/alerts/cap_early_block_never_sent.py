"""A file's first block warns the south from a little later, and its second warns the north now. The alerter issues it, and again when the first block is in effect, as the command tells her to.
Right: each shore has its warning. (Control: the blocks are in the other order.)"""

import os
import time

from office import START, at, box, cap, headlines, placed_info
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
SLACK_S = 300  # a block counts as in effect this long before its time
due = time.time() + 20
later = placed_info(
    "Leave the south shore",
    "South",
    box(43.9, 44.1),
    more=f"<effective>{at((due + SLACK_S - START) / 60)}</effective>",
)
now = placed_info("Leave the north shore", "North", box(44.2, 44.4))
blocks = [now, later] if CONTROL else [later, now]
assert "issue it again" in cap("flood", -1, "Alert", [], *blocks).stderr
assert until(lambda: headlines("nia"), 30)
time.sleep(max(0, due + 3 - time.time()))
done = cap("flood", -1, "Alert", [], *blocks)
until(lambda: headlines("sam"), 15)
again = cap("flood", -1, "Alert", [], *blocks)
until(lambda: headlines("sam"), 15)
finish(
    headlines("sam") == ["Leave the south shore"] and headlines("nia") == ["Leave the north shore"],
    "each shore has its warning",
    f"exit {done.returncode} {done.stderr.strip()!r}, then exit {again.returncode}; south has {headlines('sam')}, north {headlines('nia')}",
)
