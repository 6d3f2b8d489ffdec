"""Both desks are dark. A call is saved at Tom's gateway, and a copy goes on to Maria's. Tom's gateway then dies, and he comes back on shift at Maria's, which holds the call and never gives it to him.
Right: the first dispatcher back has it. (Control: Maria is the first back.)"""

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
    sign,
    until,
)

CONTROL = os.environ.get("CONTROL")


region(gateway("quay", 0), gateway("hill", 1), link("quay", "hill"))
for name, home in (("tom", "quay"), ("maria", "hill")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
for name in ("maria", "tom"):
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "quay")
quay, _ = node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
time.sleep(3)
app("ana", "call", "--until", "saved", "The water is in the house")  # At "Saved" she may close the app.
time.sleep(10)
quay.kill(), quay.wait()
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
