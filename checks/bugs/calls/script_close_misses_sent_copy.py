"""Maria's page has shown a call, and she stops it. After a minute her gateway sends the call on to Tom, who is off shift. She then closes it
with `mark`, and no app running. Tom comes on shift. Right: the call is not new for him. (Control: her page runs while she closes it.)"""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
DESKS = {"maria": "hall", "tom": "hill"}
appoint_desks(DESKS)
resident("ana", "hall")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 60)
maria, _ = attach("maria", 0), attach("ana", 1)
time.sleep(5)
app("ana", "call", "The water is in the house")
call = lines("maria", "calls")[0]["id"]
time.sleep(3)
stop(maria)
time.sleep(70)
if CONTROL:
    maria = attach("maria", 3)
    time.sleep(5)
app("maria", "mark", "closed", call)
time.sleep(5)
stop(maria)
attach("tom", 2)
time.sleep(20)
said = [line["call"] for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"])]
finish(
    all(stage == "closed" for _, stage in queue("tom")),
    "the closed call is new nowhere",
    f"Tom has {queue('tom')}, and Ana reads {[(call['stage'], call['by']) for call in said if call]}",
)
