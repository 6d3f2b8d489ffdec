"""A desk's clock is an hour fast, and is put right between two calls. The later call then stands first in its queue.
Right: the order of writing. (Control: the clock is right throughout.)"""

import os
import time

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
harbor("region", "desk", "cove.toml", "maria", resident("maria", "hall")), sign()
app("maria", "--region", "cove/region.plan", "card")
resident("ana", "hall"), resident("ben", "hall")
node("hall")
assert until(lambda: node_status(0), 10)
page("maria", 0, env=wrong_clock("+0" if CONTROL else "+1h"))
app("ana", "call", "First")
time.sleep(3), wrong_clock("+0"), time.sleep(3)
app("ben", "call", "Second")
order = [call["text"] for call in lines("maria", "calls")]
finish(order == ["First", "Second"], "First, Second", order)
