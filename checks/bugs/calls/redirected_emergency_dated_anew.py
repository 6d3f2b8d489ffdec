"""Ana sends an emergency text to the desks while Maria is off shift, and closes her app at "saved". A minute later Tom takes Maria's
place in the plan. When Ana opens her app, the text goes to him. Right: he is told when she wrote it, which orders his queue.
(Control: Maria stays, and is the one who gets it.)"""

import time

from apps import app, lines, resident
from desks import appoint_desks, attach, queue
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
DESKS = {"maria": "hall"}
appoint_desks(DESKS)
resident("ana", "hall")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 60)
sent = lines("ana", "send", "--emergency", "--until", "saved", "The water is rising now")[0]
time.sleep(60)
reader = "maria" if CONTROL else "tom"
if not CONTROL:
    harbor("region", "desk", "cove.toml", "tom", resident("tom", "hall"))
    harbor("region", "revoke", "--desk", "cove.toml", "maria")
    sign()
    app("tom", "--region", "cove/region.plan", "publish")
attach(reader, 0)
time.sleep(15)
attach("ana", 1)
assert until(lambda: queue(reader), 60)
got = lines(reader, "calls")[0]
late_s = (got["written_at_ms"] - sent["written_at_ms"]) / 1000
finish(
    abs(late_s) < 30,
    "the desk has the time of writing",
    f"it is dated {late_s:.0f} s after that, and is said to have travelled {got['travelled_s']} s",
)
