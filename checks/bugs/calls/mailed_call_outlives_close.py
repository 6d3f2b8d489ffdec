"""Maria takes Ana's call, and her gateway loses power. She goes on at the hill, closes the call there, and ends her shift. Her gateway comes back, and
Tom replaces her on the list. Right: the closed call is not new at his desk. (Control: she closes it before the power cut.)"""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, stop, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
appoint_desks({"maria": "hall"})
resident("ana", "hall")
hall, _ = node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 60)
maria, _ = attach("maria", 0), attach("ana", 2)
time.sleep(5)
app("ana", "call", "The water is in the house")
assert until(lambda: queue("maria"), 30)
call = lines("maria", "calls")[0]["id"]
app("maria", "mark", "taken", call)
CONTROL and app("maria", "mark", "closed", call)
time.sleep(3)
kill(hall)
assert until(lambda: lines("maria", "status")[0]["gateway"] == "hill", 60)
time.sleep(5)
CONTROL or app("maria", "mark", "closed", call)
time.sleep(5)
stop(maria)
node("hall")
time.sleep(20)
harbor("region", "desk", "cove.toml", "tom", resident("tom", "hill"))
harbor("region", "revoke", "--desk", "cove.toml", "maria")
sign()
app("tom", "--region", "cove/region.plan", "publish")
attach("tom", 1)
until(lambda: time.sleep(1) or queue("tom"), 40)
time.sleep(10)
said = [line["call"] for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"])]
finish(
    all(stage == "closed" for _, stage in queue("tom")),
    "the closed call is new nowhere",
    f"Tom has {queue('tom')}, and Ana reads {[(call['stage'], call['by']) for call in said if call]}",
)
