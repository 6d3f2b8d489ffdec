"""Maria and Dev are one desk, and Dev is attached at another gateway than hers. Both show Ana's call. Maria ends her shift, Dev
closes the call, and he ends his. Maria's gateway never hears of the close. Right: the call is not new at Tom's desk.
(Control: Maria stops only after the close.)"""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import start_node
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
DESKS = {"maria": "hall", "dev": "hall", "tom": "hill"}
appoint_desks(DESKS)
resident("ana", "hall")
start_node("hill", 1, within_s=60)
dev, _ = attach("dev", 0), attach("tom", 1)
start_node("hall", 0, within_s=60)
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
