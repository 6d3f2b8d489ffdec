"""Both Hill and Dale lie between Bay and Moor, and all four have treaties. Hill and Moor end theirs, and publish that. Ana in Bay then sends
Cai in Moor an emergency and a text. Right: both go by way of Dale, as they do at once when the link between Hill and Moor is merely cut, or
`end-treaty` has said that Bay needs the plan. (CONTROL: that link is cut instead.)"""

import time

from apps import app, resident, send
from counties import Reach, Wifi, operator, run, start, treat
from listings import texts
from regions import gateway, region
from rig import BASE, CONTROL, finish, until

NODES = {"bay": "quay", "hill": "depot", "moor": "mill", "dale": "ford"}

for i, (of, name) in enumerate(NODES.items()):
    region(gateway(name, i), name=of)
for a, b, carrier in [
    ("bay", "hill", "fiber"),
    ("hill", "moor", "fiber"),
    ("bay", "dale", "wifi"),
    ("dale", "moor", "wifi"),
]:
    treat(a, b, "--link", NODES[a], NODES[b], "--carrier", carrier)
for of in 2 * list(NODES):
    operator(of, "treaty", *[other + "/region.plan" for other in NODES])
ana, cai, _ = (
    resident("ana", "quay", "bay"),
    resident("cai", "mill", "moor"),
    resident("hal", "depot", "hill"),
)
app("ana", "add", cai), app("cai", "add", ana)
cable = Reach(BASE + 6)
for i, (of, name) in enumerate(NODES.items()):
    start(name, i, of, [(BASE + 6, cable.port)] * (of == "hill"))
for i, who in enumerate(["ana", "hal", "cai"]):
    Wifi(who, i), run(who)
assert send("ana", "cai", "Hello", "delivered", 60)
if CONTROL:
    cable.lead_to(None)
else:
    ended = operator("hill", "end-treaty", "moor")
    if '"bay"' in ended.stdout + ended.stderr:
        finish(True, "a word about Bay", ended.stdout + ended.stderr)
    treat("moor", "hill")
    (
        app("hal", "--region", "hill/region.plan", "publish"),
        app("cai", "--region", "moor/region.plan", "publish"),
    )
time.sleep(30)
assert send("ana", "cai", "Fetch us", "saved", 20, "--emergency") and send(
    "ana", "cai", "May we come?", "saved"
)
began = time.monotonic()
took = until(
    lambda: time.sleep(1) or "Fetch us" in texts("cai", "ana") and round(time.monotonic() - began), 420
)
has_both = until(lambda: time.sleep(1) or len(texts("cai", "ana")) == 3, 420 - (time.monotonic() - began))
finish(
    has_both and took < 120,
    "Cai has the emergency within 2 minutes, and the text within 7",
    f"he has {texts('cai', 'ana')}; seconds for the emergency: {took or 'over 420'}",
)
