"""Shop has no address, and only dials Hall. Farm is stolen and revoked, and both others run that plan. Hall's card is rebuilt from its first files, while Shop stays up.
Ana then writes to Ben, whose home Farm was. Right: Hall hears of the plan from Shop before it lets Farm in or hands it mail. (CONTROL: Shop has an address.)"""

import shutil

from apps import friends, publish, send
from nodes import node_counts, node_status, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, stop, until

shop = gateway("shop", 2, apps=None, **({} if CONTROL else {"address": None}))
region(gateway("hall", 0), gateway("farm", 1), shop, link("farm", "hall"), link("shop", "hall"))
shutil.copytree("cove/nodes", "installed/nodes"), shutil.copytree("cove/nodes", "rebuilt/nodes")
_, ben = friends("hall", "farm")
hall, *_ = [start_node(name, i, 30, "installed") for i, name in enumerate(["hall", "farm", "shop"])]
old = node_status(0)["plan_serial"]
harbor("region", "revoke", "cove.toml", "farm"), sign(), publish("ana")
assert until(lambda: all(node_status(i)["plan_serial"] > old for i in (0, 2)), 60)
stop(hall), start_node("hall", 0, 30, "rebuilt")
had = node_counts(1)["in_mailboxes"]
was_linked = until(lambda: all(it["up"] for it in node_counts(0)["links"]), 15)
assert send("ana", ben, "Where are you?", "saved")
was_handed = until(lambda: node_counts(1)["in_mailboxes"] > had, 10)
finish(
    not was_linked and not was_handed,
    "Farm stays shut out",
    f"Farm and Shop were both linked: {was_linked}; Farm was handed the text: {was_handed}",
)
