"""Ana calls with no gateway in reach, and makes a backup while the call waits. It goes later, and Maria takes it. Ana then restores the backup.
Right: she has one line for the call. (Control: the backup is from before the call.)"""

import os
import time

from desks import attach, queue
from rig import (
    app,
    finish,
    gateway,
    harbor,
    lines,
    link,
    node,
    node_status,
    region,
    resident,
    sign,
    until,
)

CONTROL = os.environ.get("CONTROL")


region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
DESKS = {"maria": "hall"}
for name, home in DESKS.items():
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
for name in DESKS:
    app(name, "--region", "cove/region.plan", "card")
resident("ana", "hall")
CONTROL and app("ana", "backup", "ana.backup", input="correct horse\n")
app("ana", "call", "The water is in the house", "--timeout-s", 2, must=False)
CONTROL or app("ana", "backup", "ana.backup", input="correct horse\n")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 60)
_, ana = attach("maria", 0), attach("ana", 1)
assert until(lambda: queue("maria"), 60)
app("maria", "mark", "taken", lines("maria", "calls")[0]["id"])
time.sleep(2)
ana.kill(), ana.wait()
app("spare", "restore", "ana.backup", input="correct horse\n")
attach("spare", 2)


def own():
    said = [line for talk in lines("spare", "list") for line in lines("spare", "list", talk["key"])]
    return [(line["text"], line["state"], line["call"]["stage"]) for line in said if line["call"]]


until(lambda: time.sleep(1) or "taken" in [stage for *_, stage in own()], 30)
finish(len(own()) == 1, "one line for the call", f"she has {own()}")
