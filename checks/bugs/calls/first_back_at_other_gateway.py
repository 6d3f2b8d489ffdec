"""Both desks are dark. A call is saved at Tom's gateway, and a copy goes on to Maria's. Tom's gateway then dies, and he comes back on shift at Maria's, which holds the call and never gives it to him.
Right: the first dispatcher back has it. (Control: Maria is the first back.)"""

import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, until

region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
for name, home in (("tom", "quay"), ("maria", "hill")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
take_plan("maria", "tom")
resident("ana", "quay")
quay, _ = node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
time.sleep(3)
app("ana", "call", "--until", "saved", "The water is in the house")  # At "Saved" she may close the app.
time.sleep(10)
kill(quay)
time.sleep(5)
first = "maria" if CONTROL else "tom"
page(first, 0)
assert until(lambda: node_status(1)["node"]["attached_apps"], 30)
start = time.monotonic()
calls = until(lambda: lines(first, "calls"), 240)
finish(
    bool(calls),
    "the first dispatcher back has the call",
    f"after {time.monotonic() - start:.0f} s at the gateway that holds it, they have {len(calls)} calls",
)
