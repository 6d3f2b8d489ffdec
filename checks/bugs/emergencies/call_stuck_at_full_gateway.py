"""At a gateway that is 75% full of absent people's mail, a call that follows ten emergencies is neither saved nor
refused, for good, although a later call goes at once. Right: a desk shows it, at the latest when the caller has a new allowance."""

import base64
import os

from apps import app, lines, page, resident, send, take_plan
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0, storage_mib=0.25), gateway("quay", 1), link("hall", "quay"))
desk = resident("desk", "quay")
harbor("region", "desk", "cove.toml", "Desk", desk), harbor("region", "sign", "cove.toml", "cove")
take_plan("desk")
node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 20)
resident("ana", "hall")
ben = resident("ben", "quay")
page("desk", 0), page("ben", 1), page("ana", 2)
assert send("ana", ben, "hello")
for i, size in enumerate([5000] * 14 + [300] * 3 + [10] * 2):
    card, writer = resident(f"gone{i}", "hall"), f"writer{i}"
    resident(writer, "hall")
    while send(writer, card, base64.b64encode(os.urandom(size)).decode(), "saved", 2):
        pass
assert send("writer0", ben, "help", "saved", 20, "--emergency"), "emergencies have room"

for i in range(2 if CONTROL else 10):
    assert send("ana", ben, f"come quickly {i}", "delivered", 20, "--emergency")
app("ana", "call", "--until", "waiting", "my father has stopped breathing")


def at_desk():
    return [line["text"] for line in lines("desk", "calls")]


ok = until(at_desk, 180)
app("ana", "call", "--timeout-s", 10, "is anybody coming?", must=False)
calls = [
    (line["text"], line["call"]["stage"])
    for talk in lines("ana", "list")
    for line in lines("ana", "list", talk["key"])
    if line["call"]
]
finish(
    bool(ok),
    "the desk shows the call within three minutes",
    f"Ana's calls are {calls}, and the desk has {at_desk()}",
)
