"""Farm is stolen and revoked. Hall, its only neighbour, is then rebuilt from its first files. Ana's app, which has had the later plan from Hall, attaches and
writes to Ben, whose home Farm was. Right: Hall learns of the plan from her app, and hands Farm nothing. (CONTROL: she publishes the plan first.)"""

import shutil

from apps import friends, publish, send
from nodes import node_counts, node_status, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, stop, until

region(gateway("hall", 0), gateway("farm", 1), link("farm", "hall"))
shutil.copytree("cove/nodes", "installed/nodes"), shutil.copytree("cove/nodes", "rebuilt/nodes")
_, ben = friends("hall", "farm")
hall = start_node("hall", 0, 30, "installed")
old = node_status(0)["plan_serial"]
harbor("region", "revoke", "cove.toml", "farm"), sign(), publish("ana")
assert until(lambda: node_status(0)["plan_serial"] > old, 60)
stop(hall), start_node("hall", 0, 30, "rebuilt")
if CONTROL:
    publish("ana")
assert send("ana", ben, "Where are you?", "saved")
has_plan = until(lambda: node_status(0)["plan_serial"] > old, 30)
start_node("farm", 1, 30, "installed")
was_handed = until(lambda: node_counts(1)["in_mailboxes"] > 0, 15)
finish(
    has_plan and not was_handed,
    "Farm stays shut out",
    f"Hall has the later plan: {has_plan}; Farm was handed the text: {was_handed}",
)
