"""A region's file gives its gateways no places, which it needn't. An alert is sent `--near north`, which should "warn only those at
this node". Right: the south has no siren. (CONTROL: the gateways have places.)"""

import time

from apps import app, lines, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, until

place = {} if CONTROL else {"x_km": None}
region(gateway("north", 0, **place), gateway("south", 1, **place), link("north", "south"))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "north"))
time.sleep(1.1)
signed = harbor("region", "sign", "cove.toml", "cove")
take_plan("desk")
resident("sam", "south"), node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 30)
done = app("desk", "alert", "send", "Leave your homes now", "--near", "north")
assert (alerts := until(lambda: lines("sam", "alert", "list"), 30))
finish(
    not alerts[0]["is_here"],
    "the alert is not for the south",
    f"it is for {alerts[0]['nodes'] or 'the whole region'}; the command said {done.stderr!r}, and `sign` {signed.stderr!r}",
)
