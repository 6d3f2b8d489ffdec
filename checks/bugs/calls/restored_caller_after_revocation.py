"""Ana backs up, calls, and is restored on another phone. The operator revokes a dispatcher who has nothing to do with her call. Maria's replies then never open.
Right: she gets them. (Control: the new plan revokes nobody.)"""

import time

from apps import app, lines, page, send
from desks import start_desks
from regions import sign
from rig import CONTROL, finish, harbor, kill

nodes = start_desks(("maria", "hall"), ("zed", "hill"))
maria, ana = page("maria", 0), page("ana", 2)
time.sleep(5)
app("ana", "backup", "ana.backup", input="correct horse battery\n")
app("ana", "call", "The water is in the house")
call = lines("maria", "calls")[0]
app("maria", "mark", "taken", call["id"])
kill(ana)
app("spare", "restore", "ana.backup", input="correct horse battery\n")
page("spare", 3)
if not CONTROL:
    harbor("region", "revoke", "cove.toml", "zed", "--desk")
sign()
app("maria", "--region", "cove/region.plan", "publish")
time.sleep(15)
is_delivered = send("maria", call["contact"], "Go up to the roof", "delivered", 90)
read = [line["text"] for talk in lines("spare", "list") for line in lines("spare", "list", talk["key"])]
finish(is_delivered and "Go up to the roof" in read, "the restored caller gets the reply", f"she has {read}")
