"""Maria takes Ana's call, and then her laptop and her gateway lose power. She starts an older backup at the hill for a while, and leaves. Her gateway
comes back, and she is taken off the list. Right: Tom gets the call. (Control: the backup is never started.)"""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, stop, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
DESKS = {"maria": "hall", "tom": "hill"}
appoint_desks(DESKS)
resident("ana", "hall")
hall, _ = node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 60)
maria, _ = attach("maria", 0), attach("tom", 1)
time.sleep(5)
app("maria", "backup", "maria.backup", input="correct horse\n")
app("ana", "call", "The water is in the house")
app("maria", "mark", "taken", lines("maria", "calls")[0]["id"])
time.sleep(3)
for each in maria, hall:
    kill(each)
if not CONTROL:
    app("spare", "restore", "maria.backup", input="correct horse\n")
    spare = attach("spare", 2)
    time.sleep(6)
    stop(spare)
node("hall")
time.sleep(20)
harbor("region", "revoke", "--desk", "cove.toml", "maria")
sign()
app("tom", "--region", "cove/region.plan", "publish")
until(lambda: time.sleep(1) or queue("tom"), 75)
finish(queue("tom"), "Tom has the call", f"he has {queue('tom')}")
