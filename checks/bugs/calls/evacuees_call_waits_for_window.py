"""Ana calls on an island whose desk is dark, and whose only link is daily. She comes ashore, to a gateway with a staffed desk, and her app hands the call in again.
It waits there for tomorrow's link to the island. Right: the desk beside her shows it. (Control: the link has no windows, and is just down.)"""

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


daily = (
    "" if CONTROL else f"every_s = 86400\nfor_s = 600\noffset_s = {(int(time.time()) + 20 * 3600) % 86400}\n"
)
region(
    gateway("quay", 0),
    gateway("isle", 1, x_km=9),
    link("quay", "isle").replace('"wifi"', '"satellite"') + daily,
)
for name, home in (("maria", "quay"), ("tom", "isle")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
app("maria", "--region", "cove/region.plan", "card")
resident("ana", "isle")
isle = node("isle")
assert until(lambda: node_status(1), 10)
app("ana", "call", "--until", "saved", "My father is still in the house")
isle.kill(), isle.wait()
node("quay")
assert until(lambda: node_status(0), 10)
page("maria", 0), page("ana", 1)
assert until(lambda: node_status(0)["node"]["attached_apps"] == 2, 30)
start = time.monotonic()
calls = until(lambda: lines("maria", "calls"), 240)
seen = [line["call"]["stage"] for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"])]
finish(
    bool(calls),
    "the desk at her gateway has the call",
    f"after {time.monotonic() - start:.0f} s it has {len(calls)} calls, and she sees {seen}",
)
