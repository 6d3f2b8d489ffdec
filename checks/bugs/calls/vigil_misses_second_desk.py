"""Maria's desk shows Ana's call, and Ana closes her app at the farm. Maria's laptop dies, so her gateway sends the call on to Tom at the hill. The hill then loses power,
with his laptop. The farm never restarts, and Pat's desk is staffed. Right: Pat gets the call. (Control: the hall loses power too.)"""

import os
import time

from desks import attach, queue
from rig import app, finish, gateway, harbor, link, node, node_status, region, resident, until

NAMES = ["farm", "hall", "hill", "quay"]
DESKS = {"maria": "hall", "tom": "hill", "pat": "quay"}


def kill(*children):
    for each in children:
        each.kill(), each.wait()


region(*[gateway(name, i) for i, name in enumerate(NAMES)], *[link(name, "farm") for name in NAMES[1:]])
for name, home in DESKS.items():
    harbor("region", "desk", "cove.toml", name, resident(name, home))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
for name in DESKS:
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "farm")
_, hall, hill, _ = map(node, NAMES)
assert until(
    lambda: all((node_status(i) or {"node": {}})["node"].get("reachable_nodes") == 4 for i in range(4)), 60
)
maria, tom, _, ana = (attach(name, i) for i, name in enumerate([*DESKS, "ana"]))
time.sleep(5)
app("ana", "call", "The water is in the house")
time.sleep(3)
assert queue("maria")
kill(ana, maria)
assert until(lambda: time.sleep(2) or queue("tom"), 120)
time.sleep(3)
assert not queue("pat")
kill(hill, tom, *([hall] if os.environ.get("CONTROL") else []))
until(lambda: time.sleep(2) or queue("pat"), int(os.environ.get("WAIT", 190)))
finish(bool(queue("pat")), "Pat has the call", f"Pat has {queue('pat')}")
