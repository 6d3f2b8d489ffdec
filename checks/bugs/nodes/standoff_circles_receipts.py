"""A small relay joins the farm to two small gateways, and a town lies beyond the east one. Long texts for two absent phones fill the
relay from both sides, until it backs off from the east. Ana, at the farm, then opens her app and reads a text that Ben sent from
the town. Every link is up, so her receipt must not circle. (CONTROL: only the farm sends long texts.)"""

import base64
import os
import time

from apps import lines, page, resident, send
from commands import press
from nodes import node, node_counts
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until

NAMES, SMALL = ["ridge", "east", "west", "farm", "town"], {"storage_mib": 0.15}
region(
    gateway("ridge", 0, kind="relay", apps=None, **SMALL),
    *(gateway(name, i, **(SMALL if i < 3 else {})) for i, name in enumerate(NAMES) if i),
    *(link("ridge", name) for name in NAMES[1:4]),
    link("east", "town"),
)
homes = {"ana": "farm", "cai": "farm", "ben": "town", "ed": "east", "wu": "west"}
cards = {who: resident(who, home) for who, home in homes.items()}
for name in NAMES:
    node(name)
assert until(lambda: node_counts(0).get("reachable_nodes") == 5, 30)
phone, _ = page("ana", 0), page("ben", 1)
page("cai", 2)
assert send("ana", cards["ben"], "Hello") and send("ben", cards["ana"], "Hello")


def count(what: str) -> int:
    return node_counts(0)["counts"].get(what, 0)


stop(phone)
assert send("ben", cards["ana"], "Are you there?", "saved")
time.sleep(2)
for who, to in [("cai", "ed"), ("ben", "wu")][: 1 if CONTROL else 2]:
    for label in range(1, 81):
        press(
            who,
            "send",
            contact=cards[to],
            label=label,
            content={"text": base64.b64encode(os.urandom(2000)).decode()},
        )
    time.sleep(3)
until(lambda: count("backed_off"), 45)
began, before = time.monotonic(), count("duplicates") + count("received")
page("ana", 3)
until(
    lambda: any(
        it["text"] == "Are you there?" and it["state"] == "delivered"
        for it in lines("ben", "list", cards["ana"])
    ),
    60,
)
waited, arrivals = time.monotonic() - began, count("duplicates") + count("received") - before
finish(
    arrivals < 500,
    "her receipt comes, and nothing circles",
    f"it took {waited:.0f} s, in which {arrivals} bundles came to the relay; that had backed off {count('backed_off')} times",
)
