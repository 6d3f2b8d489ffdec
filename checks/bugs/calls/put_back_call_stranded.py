"""A desk's only dispatcher ends their shift as the guide says: they put their call back and stop the app. The call goes to no other desk.
Right: the staffed desk next door gets it. (Control: the call comes after they have stopped.)"""

import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, stop, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
for name, home in (("maria", "hall"), ("tom", "hill")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
take_plan("maria", "tom")
resident("ana", "hall")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
page("tom", 0), page("ana", 1)
maria = page("maria", 2)
time.sleep(3)
if not CONTROL:
    app("ana", "call", "The water is in the house")
    call = lines("maria", "calls")[0]["id"]
    app("maria", "mark", "taken", call), time.sleep(2), app("maria", "mark", "new", call), time.sleep(5)
stop(maria)
if CONTROL:
    app("ana", "call", "The water is in the house")
until(lambda: lines("tom", "calls"), 180)
seen = [
    (line["call"]["stage"], line["call"]["by"])
    for talk in lines("ana", "list")
    for line in lines("ana", "list", talk["key"])
]
finish(
    bool(lines("tom", "calls")),
    "the staffed desk has the call",
    f"it has {[c['text'] for c in lines('tom', 'calls')]}, and the caller sees {seen}",
)
