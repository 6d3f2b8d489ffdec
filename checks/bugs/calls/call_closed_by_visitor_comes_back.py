"""Maria and Dev are one desk, and Dev is attached at another gateway than hers. Both show Ana's call. Maria ends her shift, Dev
closes the call, and he ends his. Maria's gateway never hears of the close. Right: the call is not new at Tom's desk.
(Control: Maria stops only after the close.)"""

import os
import time

from desks import attach, queue
from rig import (
    app,
    finish,
    gateway,
    harbor,
    lines,
    link,
    node,
    node_status,
    region,
    resident,
    sign,
    stop,
    until,
)

CONTROL = os.environ.get("CONTROL")


region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
DESKS = {"maria": "hall", "dev": "hall", "tom": "hill"}
for name, home in DESKS.items():
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
for name in DESKS:
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "hall")
node("hill")
assert until(lambda: node_status(1), 60)
dev, _ = attach("dev", 0), attach("tom", 1)
node("hall")
assert until(lambda: node_status(0), 60)
maria, _ = attach("maria", 2), attach("ana", 3)
time.sleep(5)
app("ana", "call", "The water is in the house")
assert until(lambda: queue("maria") and queue("dev"), 30)
assert [lines(who, "status")[0]["gateway"] for who in ("maria", "dev")] == ["hall", "hill"]
CONTROL or stop(maria)
app("dev", "mark", "closed", lines("dev", "calls")[0]["id"])
time.sleep(8)
stop(dev), stop(maria)
until(lambda: time.sleep(2) or queue("tom"), 80)
time.sleep(10)
said = [line["call"] for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"])]
finish(
    all(stage == "closed" for _, stage in queue("tom")),
    "the closed call is new nowhere",
    f"Tom has {queue('tom')}, and Ana reads {[(call['stage'], call['by']) for call in said if call]}",
)
