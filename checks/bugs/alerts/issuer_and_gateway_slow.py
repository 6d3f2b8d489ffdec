"""The clocks of an alerter and of their gateway are both two hours slow. An alert that lasts one hour must be in force for a resident at the next
gateway, whose clocks are right. Needs libfaketime. (CONTROL: all clocks are right.)"""

import os
import time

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
    spawn,
    until,
    wrong_clock,
)

slow = wrong_clock("+0" if os.environ.get("CONTROL") else "-2h")
region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "hall"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card"), resident("ana", "quay")
spawn("hall", "node", "cove/nodes/hall/node.toml", env=slow), node("quay")
assert until(lambda: node_status(0) and node_status(1), 20)
page("ana", 0)
app("desk", "alert", "send", "Stay indoors", "--hours", 1, env=slow)


def states():
    return [alert["state"] for alert in lines("ana", "alert", "list")]


finish(
    until(lambda: states() in (["current"], ["unsure"]), 45),
    "an alert that is seconds old is current or unsure",
    f"Ana has {states()}",
)
