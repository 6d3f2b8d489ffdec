"""Ana of Bay has not opened her app since Bay, Hill and Moor all signed treaties, with vouchers. She flees to Hill, which takes her in. There Cai
of Moor gives her his card. Right: she can add it, as his text and her answer do travel, or at least she is not told that no treaty carries mail
there. (CONTROL: her app has Bay's latest plan.)"""

from apps import app, lines, resident, send, take_plan
from counties import Wifi, operator, run, start, treat
from regions import gateway, region
from rig import CONTROL, finish

COUNTIES = {"bay": "quay", "hill": "depot", "moor": "mill"}

for i, (of, name) in enumerate(COUNTIES.items()):
    region(gateway(name, i), name=of)
ana = resident("ana", "quay", "bay")
treat("bay", "hill", "--link", "quay", "depot"), treat("hill", "moor", "--link", "depot", "mill")
for of in 2 * list(COUNTIES):
    operator(of, "treaty", *[other + "/region.plan" for other in COUNTIES])
if CONTROL:
    take_plan("ana", of="bay")
cai = resident("cai", "mill", "moor")
for i, (of, name) in enumerate(COUNTIES.items()):
    start(name, i, of)
Wifi("ana", 1), Wifi("cai", 2), run("ana"), run("cai")
assert send("cai", ana, "Hello", "delivered", 60)
assert send("ana", lines("ana", "list")[0]["key"], "Hello to you", "delivered", 60)
added = app("ana", "add", cai, must=False)
finish(
    "no treaty carries" not in added.stderr,
    "she can add the card of one with whom she writes",
    added.stderr or "added",
)
