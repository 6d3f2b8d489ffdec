"""Ana backs up, calls, and is restored on another phone. The operator revokes a dispatcher who has nothing to do with her call. Maria's replies then never open.
Right: she gets them. (Control: the new plan revokes nobody.)"""

import os
import time

from rig import (
    app,
    finish,
    gateway,
    harbor,
    lines,
    link,
    node,
    node_status,
    page,
    region,
    resident,
    send,
    sign,
    until,
)

CONTROL = os.environ.get("CONTROL")


region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
for name, home in (("maria", "hall"), ("zed", "hill")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
for name, _ in (("maria", "hall"), ("zed", "hill")):
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "hall")
nodes = [node("hall"), node("hill")]
assert until(lambda: node_status(0) and node_status(1), 60)
maria, ana = page("maria", 0), page("ana", 2)
time.sleep(5)
app("ana", "backup", "ana.backup", input="correct horse battery\n")
app("ana", "call", "The water is in the house")
call = lines("maria", "calls")[0]
app("maria", "mark", "taken", call["id"])
ana.kill(), ana.wait()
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
