"""Ana calls on an island whose desk is dark, and whose only link is daily. She comes ashore, to a gateway with a staffed desk, and her app hands the call in again.
It waits there for tomorrow's link to the island. Right: the desk beside her shows it. (Control: the link has no windows, and is just down.)"""

import time

from apps import app, lines, page, resident, take_plan
from nodes import node_status, start_node
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, until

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
take_plan("maria")
resident("ana", "isle")
isle = start_node("isle", 1, within_s=10)
app("ana", "call", "--until", "saved", "My father is still in the house")
kill(isle)
start_node("quay", 0, within_s=10)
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
