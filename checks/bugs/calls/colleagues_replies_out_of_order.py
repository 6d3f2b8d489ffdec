"""Maria replies "Stay where you are" while the caller's app is closed, and ends her shift. The gateway dies with that reply. Dev, who has read that reply, writes "Change of plan: leave now". The caller moves, and is shown them the wrong way round with no gap.
Right: they stand in order. (Control: the gateway lives.)"""

import time

from apps import app, lines, page, resident
from desks import appoint_desks
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, kill, stop, until

region(gateway("hall", 0), gateway("quay", 1), link("hall", "quay"))
appoint_desks({"maria": "hall", "dev": "hall"})
resident("ana", "hall")
hall, _ = node("hall"), node("quay")
assert until(lambda: node_status(0) and node_status(1), 60)
maria, _ = page("maria", 0), page("dev", 1)
time.sleep(4)
app("ana", "call", "The water is in the house")
caller = until(lambda: lines("maria", "calls") and lines("dev", "calls"), 30)[0]["contact"]
app("maria", "send", "--to", caller, "Stay where you are")
assert until(lambda: len(lines("dev", "list", caller)) == 2, 30)
time.sleep(2)
stop(maria)
if not CONTROL:
    kill(hall)
page("ana", 2)
assert until(lambda: lines("ana", "status")[0]["gateway"] == ("hall" if CONTROL else "quay"), 60)
app("dev", "send", "--to", caller, "Change of plan: leave now")


def read():
    return [it["text"] for talk in lines("ana", "list") for it in lines("ana", "list", talk["key"])][1:]


until(lambda: "Change of plan: leave now" in read(), 40)
early = read()
if not CONTROL:
    node("hall")
assert until(lambda: len(list(filter(None, read()))) == 2, 100)
finish(
    read() == ["Stay where you are", "Change of plan: leave now"],
    "the replies in order",
    f"first {early}, and then {read()}",
)
