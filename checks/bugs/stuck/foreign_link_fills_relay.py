"""A relay passes photos on through another make of bundle node, and every one is delivered. It must not stay full of them,
and hold up all later mail for days. (CONTROL: the link has no such node in it.)"""

import os

from apps import app, page, resident, send
from nodes import node, node_status
from regions import gateway, link, region
from relay import Relay
from rig import BASE, CONTROL, finish, until

region(
    gateway("quay", 0),
    gateway("mast", 1, kind="relay", storage_mib=16),
    gateway("isle", 2),
    link("quay", "mast"),
    link("mast", "isle"),
)
resident("ana", "quay")
ben = resident("ben", "isle")
if not CONTROL:
    Relay(BASE + 14).stand_in("mast", "isle")
node("quay"), node("mast"), node("isle")
assert until(lambda: node_status(0) and node_status(1) and node_status(2), 10)
page("ana", 0), page("ben", 1)
assert send("ana", ben, "Can you hear me?")
for count in range(1, 25):
    open("photo.bin", "wb").write(os.urandom(1_000_000))
    done = app(
        "ana",
        "send",
        "--to",
        ben,
        "--until",
        "delivered",
        "--timeout-s",
        120,
        "--file",
        "photo.bin",
        must=False,
    )
    if done.returncode:
        break
has_text = send("ana", ben, "The road is open", seconds=120)
store = node_status(1)["node"]["store"]
finish(
    not done.returncode and has_text,
    "24 photos of 1 MB, sent one by one, and then a text are each delivered within 120 s",
    f"photo {count} ended with exit {done.returncode}; text delivered={has_text}; the relay's store: {store}; problems {[node_status(i)['problems'] for i in range(3)]}",
)
