"""Ana calls with no gateway in reach, and makes a backup while the call waits. It goes later, and Maria takes it. Ana then restores the backup.
Right: she has one line for the call. (Control: the backup is from before the call.)"""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
DESKS = {"maria": "hall"}
appoint_desks(DESKS)
resident("ana", "hall")
CONTROL and app("ana", "backup", "ana.backup", input="correct horse\n")
app("ana", "call", "The water is in the house", "--timeout-s", 2, must=False)
CONTROL or app("ana", "backup", "ana.backup", input="correct horse\n")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 60)
_, ana = attach("maria", 0), attach("ana", 1)
assert until(lambda: queue("maria"), 60)
app("maria", "mark", "taken", lines("maria", "calls")[0]["id"])
time.sleep(2)
kill(ana)
app("spare", "restore", "ana.backup", input="correct horse\n")
attach("spare", 2)


def own():
    said = [line for talk in lines("spare", "list") for line in lines("spare", "list", talk["key"])]
    return [(line["text"], line["state"], line["call"]["stage"]) for line in said if line["call"]]


until(lambda: time.sleep(1) or "taken" in [stage for *_, stage in own()], 30)
finish(len(own()) == 1, "one line for the call", f"she has {own()}")
