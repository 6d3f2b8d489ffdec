"""Ana removes Cai from their group while Ben's app is closed. Ben, who runs only scripts, then writes to the group.
Right: Cai gets no copy, as the word was waiting at Ben's gateway. (CONTROL: Ben lists his mail first.)"""

import os

from rig import app, finish, gateway, lines, node, node_status, region, resident, send, until

region(gateway("quay", 0))
node("quay")
assert until(lambda: node_status(0), 30)
_, ben, cai = (resident(who, "quay") for who in ["ana", "ben", "cai"])
app("ana", "group", "make", "family", ben, cai)
assert until(lambda: lines("ben", "list", "family") and lines("cai", "list", "family"), 30)
app("ana", "group", "remove", "family", "cai")
if os.environ.get("CONTROL"):
    app("ben", "list")
assert send("ben", "family", "The key is under the mat", "saved")
readers = [
    who for who in ["ana", "cai"] if any(line["state"] == "received" for line in lines(who, "list", "family"))
]
finish(readers == ["ana"], "only ana reads it", readers)
