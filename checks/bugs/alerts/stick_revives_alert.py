"""The town gateway's clock is a day fast, and all other clocks are right. An alert is issued there and updated, and expires.
After that a stick is written, and imported on an island. Its residents must get no siren. In the control, the gateway's clock is right."""

import os
import time

from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node_status, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, spawn, until

region(gateway("town", 0), gateway("isle", 1), link("isle", "town"))
harbor("region", "alerter", "cove.toml", "County", resident("county", "town"))
sign()
app("county", "--region", "cove/region.plan", "card"), resident("ana", "isle"), resident("tom", "town")
town = spawn("town", "node", "cove/nodes/town/node.toml", env=wrong_clock("+0" if CONTROL else "+1d"))
assert until(lambda: node_status(0), 30)
pages = page("tom", 0), page("county", 2)


def states(who):
    return [alert["state"] for alert in lines(who, "alert", "list")]


time.sleep(2)
thread = lines("county", "alert", "send", "Flood watch", "--hours", 0.01)[0]["thread"]
app("county", "alert", "send", "Leave now", "--hours", 0.01, "--update", thread)
assert until(lambda: states("tom") == ["expired"], 90)
time.sleep(5)
os.mkdir("stick")
harbor("export", "cove/nodes/town/node.toml", "stick", "--to", "isle")
for child in town, *pages:
    kill(child)
start_node("isle", 1, within_s=30)
page("ana", 1)
harbor("import", "cove/nodes/isle/node.toml", "stick")
time.sleep(3)
seen = [(alert["state"], alert["is_news"]) for alert in lines("ana", "alert", "list")]
finish(
    all(state == "expired" for state, _ in seen),
    "an alert that had expired before the export is not in force on the island",
    f"state and is_news there: {seen}",
)
