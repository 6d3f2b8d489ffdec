"""Ana's gateway, quay, is cut off. Another, hall, is in her reach and has a staffed desk. She has queued three photos on a Wi-Fi of 50 KB/s, and then
calls. Her app won't leave quay until they have all gone up, so the call waits for them. Right: it is shown within 90 s. (CONTROL: no photos.)"""

import os
import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_counts
from proxies import FarWifi
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, kill, until

# Quay's only neighbour, pier, is dead.
region(
    gateway("quay", 0),
    gateway("pier", 1),
    gateway("hall", 2),
    gateway("hill", 3),
    link("quay", "pier"),
    link("pier", "hall"),
    link("hall", "hill"),
)
harbor("region", "desk", "cove.toml", "Maria", resident("maria", "hall"))
sign()
take_plan("maria")
wifi = FarWifi(bytes_per_s=50_000)
resident("ana", "quay"), app("ana", "add", resident("ben", "hill"))
node("quay"), node("hall"), node("hill")
pier = node("pier")
assert until(lambda: node_counts(0).get("reachable_nodes") == 4, 60)
page("maria", 0), page("ana", 1)
assert until(lambda: lines("ana", "status")[0]["gateway"] == "quay", 60)
for _ in range(0 if CONTROL else 3):
    open("photo.jpg", "wb").write(os.urandom(2_500_000))
    app("ana", "send", "--to", "ben", "--file", "photo.jpg", "--until", "waiting")
kill(pier)
time.sleep(3)
start = time.monotonic()
app("ana", "call", "--until", "waiting", "The water is in the house")
calls = until(lambda: lines("maria", "calls"), 220)
waited = time.monotonic() - start
finish(
    calls and waited < 90,
    "the desk has the call within 90 s",
    f"it has {len(calls)} after {waited:.0f} s, when her photos were {[m['state'] for m in lines('ana', 'list', 'ben')]}",
)
