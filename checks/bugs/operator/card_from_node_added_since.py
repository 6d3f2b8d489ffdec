"""A shelter is added to a running network while Ana's and Cy's apps are closed. Ana adds the card of Ben, who lives there, and Cy writes
straight to it. Their apps must take the gateway's newer plan, and deliver both texts. In the control they have that plan."""

import os
import time

from rig import app, finish, gateway, link, node, node_status, page, region, resident, send, until

region(gateway("hall", 0))
resident("ana", "hall"), resident("cy", "hall")
time.sleep(1.1)
region(gateway("hall", 0), gateway("shelter", 1), link("shelter", "hall"))
node("hall"), node("shelter")
assert until(lambda: node_status(0) and node_status(1), 30)
ben = resident("ben", "shelter")
page("ben", 0)
for who in ["ana", "cy"] if os.environ.get("CONTROL") else []:
    app(who, "--region", "cove/region.plan", "card")
added = app("ana", "add", ben, must=False)
delivered = [send("ana", "ben", "Are you dry?", seconds=60), send("cy", ben, "Are you fed?", seconds=60)]
finish(all(delivered), "both texts are delivered", f"{delivered}; `add` says {added.stderr!r}")
