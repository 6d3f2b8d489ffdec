"""A shelter is added to a running network while Ana's and Cy's apps are closed. Ana adds the card of Ben, who lives there, and Cy writes
straight to it. Their apps must take the gateway's newer plan, and deliver both texts. In the control they have that plan."""

import time

from apps import app, page, resident, send, take_plan
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(gateway("hall", 0))
resident("ana", "hall"), resident("cy", "hall")
time.sleep(1.1)
region(gateway("hall", 0), gateway("shelter", 1), link("shelter", "hall"))
node("hall"), node("shelter")
assert until(lambda: node_status(0) and node_status(1), 30)
ben = resident("ben", "shelter")
page("ben", 0)
take_plan(*(["ana", "cy"] if CONTROL else []))
added = app("ana", "add", ben, must=False)
delivered = [send("ana", "ben", "Are you dry?", seconds=60), send("cy", ben, "Are you fed?", seconds=60)]
finish(all(delivered), "both texts are delivered", f"{delivered}; `add` says {added.stderr!r}")
