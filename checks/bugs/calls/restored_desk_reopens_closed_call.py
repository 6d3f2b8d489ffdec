"""Maria's backup is from while Ana's call was open. She closes the call, her laptop dies, and she restores the backup. Ana's app is
running, and reads "closed". Right: the call does not go on to Tom's desk as new. (Control: the backup is from after the close.)"""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
DESKS = {"maria": "hall", "tom": "hill"}
appoint_desks(DESKS)
resident("ana", "hall")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 60)
maria, _, _ = attach("maria", 0), attach("tom", 1), attach("ana", 2)
time.sleep(5)
app("ana", "call", "The water is in the house")
CONTROL or app("maria", "backup", "maria.backup", input="correct horse\n")
app("maria", "mark", "closed", lines("maria", "calls")[0]["id"])
time.sleep(5)
CONTROL and app("maria", "backup", "maria.backup", input="correct horse\n")
kill(maria)
app("spare", "restore", "maria.backup", input="correct horse\n")
attach("spare", 3)
until(lambda: time.sleep(2) or queue("tom"), 80)
time.sleep(10)
said = [line["call"] for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"])]
finish(
    all(stage == "closed" for _, stage in queue("tom")),
    "the closed call is not new at the next desk",
    f"Tom has {queue('tom')}, Maria {queue('spare')}, and Ana reads {[call['stage'] for call in said if call]}",
)
