"""Ana calls for help, and her app closes. Dev replies that a boat is on its way, learns that it isn't, and cancels the reply. Ana never
gets it. Tom, of the same desk, then comes on shift. Right: he doesn't see it as a reply that was sent. (CONTROL: Dev doesn't cancel
it, so Ana gets it.)"""

import json
import time

from apps import app, lines, page, resident, take_plan
from nodes import start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, until

REPLY = "A boat is on its way to you"

region(gateway("quay", 0))
for name in ("dev", "tom"):
    harbor("region", "desk", "cove.toml", name, resident(name, "quay"))
sign(), take_plan("dev", "tom"), resident("ana", "quay")
start_node("quay", 0, 20)
page("dev", 1)
app("ana", "call", "The water is at the door")
(call,) = lines("dev", "calls")
app("dev", "mark", "taken", call["id"])
reply = json.loads(app("dev", "send", "--to", call["contact"], REPLY).stdout)
if not CONTROL:
    app("dev", "cancel", reply["id"])
time.sleep(3)
page("ana", 0), page("tom", 2)
assert until(lambda: lines("tom", "calls"), 30)
time.sleep(10)


def states(who):
    return [
        it["state"]
        for talk in lines(who, "list")
        for it in lines(who, "list", talk["key"])
        if it["text"] == REPLY
    ]


finish(
    states("ana") == ["received"] or "colleagues" not in states("tom"),
    "Tom sees no reply as sent that was cancelled and never came",
    f"Dev has {states('dev')}, Ana {states('ana')} and Tom {states('tom')}",
)
