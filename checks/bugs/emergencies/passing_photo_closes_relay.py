"""A relay of 16 MiB joins two gateways, and nothing fails. Ana sends a video of 7 MB to each of three people whose phones are off. Their home has room for one.
Files may fill 55% of a store, so her text to Ben, who is attached at that home, should still cross the relay, and so should the receipt of her emergency.
In the control she sends two videos."""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(
    gateway("quay", 0),
    gateway("isle", 1, storage_mib=16),
    gateway("ridge", 2, kind="relay", apps=None, storage_mib=16),
    link("quay", "ridge"),
    link("ridge", "isle"),
)
ana = resident("ana", "quay")
ben, *absent = (resident(who, "isle") for who in ("ben", "cai", "dee", "eve"))
node("quay"), node("isle"), node("ridge")
assert until(lambda: node_counts(0).get("reachable_nodes") == 3, 30)
page("ana", 0), page("ben", 1)
assert until(lambda: [lines(who, "status")[0]["gateway"] for who in ("ana", "ben")] == ["quay", "isle"], 60)
assert send("ana", ben, "All well")
for card in absent[: 2 if CONTROL else 3]:
    open("roof.mp4", "wb").write(os.urandom(7_000_000))
    app("ana", "send", "--to", card, "--file", "roof.mp4")
    time.sleep(2)
time.sleep(10)
got = {
    "text": send("ana", ben, "The road is open", "delivered", 60),
    "emergency": send("ana", ben, "The roof is off", "delivered", 20, "--emergency"),
}
store = node_status(2)["node"]["store"]
finish(
    all(got.values()),
    "the text and the emergency are delivered",
    f"{got}; Ben has {[m['text'] or m['state'] for m in lines('ben', 'list', ana)]}; the relay is {100 * store['live_bytes'] // store['quota_bytes']}% full",
)
