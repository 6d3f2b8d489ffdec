"""A device's clock is a year ahead when the app starts, and is put right while it runs. A text written afterwards gets no
receipt, and four days pass with the device and its gateway switched off. The control's clock was never wrong. Needs libfaketime."""

import time

from apps import app, lines, page, resident, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, region
from rig import finish, spawn, stop, until

region(gateway("quay", 0))
ben = resident("ben", "quay")
quay, states = node("quay"), {}
for i, (who, first) in enumerate([("control", "+0"), ("ana", "+365d")]):
    resident(who, "quay"), app(who, "add", ben)
    device = page(who, i, env=wrong_clock(first))
    wrong_clock("+0"), time.sleep(3)
    assert send(who, "ben", "Are you there?", "saved")
    stop(device)
stop(quay)
later = wrong_clock("+4d")  # A step under a running app counts as a correction, and not as time.
spawn("quay", "node", "cove/nodes/quay/node.toml", env=later)
for i, who in enumerate(["control", "ana"]):
    page(who, i + 2, env=later)
    until(lambda: lines(who, "list", "ben")[0]["state"] == "expired", 20)
    states[who] = lines(who, "list", "ben")[0]["state"]
finish(
    states == {"control": "expired", "ana": "expired"},
    "after 4 days the text is expired, as in the control",
    states,
)
