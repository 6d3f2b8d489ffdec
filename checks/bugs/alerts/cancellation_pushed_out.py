"""A week-long alert is cancelled while an island is off. Sixteen short alerts come and expire. The island comes back, and never hears of the cancellation.
Right: its residents do not see that alert as current. (Control: fifteen short alerts.)"""

import time

from apps import app, lines, page, resident
from nodes import node, node_status
from office import appoint_alerter
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until

region(gateway("hall", 0), gateway("isle", 1), link("hall", "isle"))
appoint_alerter("hall")
resident("ana", "isle"), resident("ben", "hall")
_, isle = node("hall"), node("isle")
assert until(lambda: node_status(0) and node_status(1), 10)
page("desk", 0)
thread = lines("desk", "alert", "send", "Do not drink the water", "--hours", 168)[0]["thread"]


def state(who):
    return [alert["state"] for alert in lines(who, "alert", "list") if alert["thread"] == thread]


assert until(lambda: state("ana") == state("ben") == ["current"], 30)  # Their apps are then closed.
time.sleep(1)
stop(isle)
app("desk", "alert", "cancel", thread)
for number in range(15 if CONTROL else 16):
    app("desk", "alert", "send", f"Road {number} is closed for a moment", "--hours", 0.002)
    time.sleep(1.1)
    until(
        lambda: not any(alert["state"] == "current" for alert in lines("desk", "alert", "list")),
        0 if number < 14 else 20,
    )
time.sleep(10)
node("isle")
page("ana", 1), page("ben", 2)
time.sleep(5)
until(lambda: {"current", "unsure"}.isdisjoint(state("ana") + state("ben")), 45)
finish(
    {"current", "unsure"}.isdisjoint(state("ana") + state("ben")),
    "nobody sees the cancelled alert as current",
    f"a resident of the island sees {state('ana')}, and one at the alerter's gateway, whose app was closed, {state('ben')}",
)
