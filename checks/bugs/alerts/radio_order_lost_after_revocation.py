"""While an island's radio is out, the county orders an evacuation and a thief cancels it. The operator, on the island, publishes the plan that revokes
the thief. The radio comes back, and for 40 s loses its long frames, which carry that plan. Right: the order holds again, on the island too.
The island has put it by as replaced, and never takes it. (CONTROL: the operator publishes at the hall.)"""

import shutil
import time

from apart import keep_apart
from apps import app, lines, publish_by, resident, take_plan
from listings import alerts
from nodes import start_node
from office import headlines
from radios import Air
from regions import channel, gateway, modem, region, sign
from rig import BASE, CONTROL, finish, harbor, until

air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(gateway("hall", 0), tnc, gateway("isle", 1), tnc, channel("hall", "isle"))
for name in ("desk", "thief"):
    harbor("region", "alerter", "cove.toml", name, resident(name, "hall"))
sign()
take_plan("desk", "thief")
resident("ben", "hall"), resident("ana", "isle")
keep_apart(hall=["desk", "thief", "ben"], isle=["ana"])
carry, longest = air.write, 0
air.write = lambda fd, frame: None if frame[:1] == b"\0" and len(frame) > longest else carry(fd, frame)
shutil.copytree("cove/nodes", "installed/nodes")
start_node("hall", 0, 30, "installed"), start_node("isle", 1, 30, "installed")
app("thief", "alert", "cancel", lines("desk", "alert", "send", "Leave now")[0]["thread"])
harbor("region", "revoke", "cove.toml", "thief", "--alerter")
sign()
publish_by("ben" if CONTROL else "ana")
time.sleep(5)
longest = 124
time.sleep(40)
longest = 999
assert until(lambda: headlines("ben") == ["Leave now"], 300)
has_come = until(lambda: headlines("ana"), 90)
finish(
    bool(has_come),
    "the order is in force on the island",
    f"Ben has {alerts('ben')}, and 90 s later Ana has {alerts('ana')}",
)
