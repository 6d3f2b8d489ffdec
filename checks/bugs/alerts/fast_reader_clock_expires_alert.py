"""A resident's clock is 55 minutes and 30 s fast, and their gateway's is right. An alert that lasts 56 minutes is "expired" on their device after half a minute.
Right: it is not called expired. (Control: their clock is right.)"""

import os

from rig import (
    app,
    finish,
    gateway,
    harbor,
    lines,
    node,
    node_status,
    page,
    region,
    resident,
    sign,
    until,
    wrong_clock,
)

CONTROL = os.environ.get("CONTROL")


region(gateway("hall", 0))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "hall")), sign()
app("desk", "--region", "cove/region.plan", "card")
resident("ana", "hall")
node("hall")
assert until(lambda: node_status(0), 10)
page("ana", 0, env=wrong_clock("+0" if CONTROL else "+3330"))
app("desk", "alert", "send", "Stay indoors", "--hours", 56 / 60)


def state():
    return [alert["state"] for alert in lines("ana", "alert", "list")]


assert until(state, 10)
first = state()
until(lambda: state() == ["expired"], 60)
finish(
    state() != ["expired"],
    "current or unsure",
    f"it was {first}, and within a minute of its issue is {state()}",
)
