"""Ana removes Cai from their group while Ben's app is closed. Ben, who runs only scripts, then writes to the group.
Right: Cai gets no copy, as the word was waiting at Ben's gateway. (CONTROL: Ben lists his mail first.)"""

from apps import app, lines, resident, send
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, until

region(gateway("quay", 0))
start_node("quay", 0, within_s=30)
_, ben, cai = (resident(who, "quay") for who in ["ana", "ben", "cai"])
app("ana", "group", "make", "family", ben, cai)
assert until(lambda: lines("ben", "list", "family") and lines("cai", "list", "family"), 30)
app("ana", "group", "remove", "family", "cai")
if CONTROL:
    app("ben", "list")
assert send("ben", "family", "The key is under the mat", "saved")
readers = [
    who for who in ["ana", "cai"] if any(line["state"] == "received" for line in lines(who, "list", "family"))
]
finish(readers == ["ana"], "only ana reads it", readers)
