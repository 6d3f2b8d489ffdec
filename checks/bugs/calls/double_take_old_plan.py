"""While Tom is off, the operator lists Maria at another desk. A call comes while both are off, so a copy waits at each. Both come back, and each takes the call.
They never learn of each other. Right: both see the same names. (Control: Tom's app had that plan.)"""

import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(
    gateway("hall", 0),
    gateway("hill", 1, x_km=5),
    gateway("quay", 2, x_km=1),
    link("hall", "hill"),
    link("hall", "quay"),
)
harbor("region", "desk", "cove.toml", "tom", resident("tom", "hill")), sign()
take_plan("tom")
harbor("region", "desk", "cove.toml", "maria", resident("maria", "hall")), sign()
take_plan(*["maria"] + (["tom"] if CONTROL else []))
resident("ana", "quay")
for name in ("hall", "hill", "quay"):
    node(name)
assert until(lambda: all(map(node_status, range(3))), 10)
page("ana", 0)
time.sleep(3)
app("ana", "call", "--until", "saved", "The water is in the house")
time.sleep(10)
for number, who in enumerate(("tom", "maria"), 1):
    page(who, number)
    call = until(lambda: lines(who, "calls"), 30)[0]["id"]
    time.sleep(3)
    app(who, "mark", "taken", call, must=False)
    time.sleep(3)


def seen():
    return [lines(who, "calls")[0]["call"] for who in ("maria", "tom")]


def holders():
    return [sorted(call["by"]) for call in seen()]


agree = until(lambda: holders()[0] == holders()[1], 120)
finish(
    agree,
    "both desks name the same dispatchers",
    f"Maria's and Tom's say {holders()}; warned that it may be elsewhere: {[call['may_be_elsewhere'] for call in seen()]}",
)
