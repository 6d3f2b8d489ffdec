"""A link is planned as 256 kbit/s with a delay of 5 s, and is just that, under real TCP, with no loss. `validate` accepts it. Ana sends a photo of 500 KB.
The session must not end while the photo is crossing. Needs unshare, ip, nft and /dev/net/tun. (CONTROL: the delay is 2.1 s.)"""

import json
import os
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident
from line import Wire, pin_apps
from nodes import node, node_status
from regions import region
from rig import CONTROL, finish, until

wire = Wire(256_000, 2.1 if CONTROL else 5, queue_packets=1000)
region(*wire.parts("quay", "isle"))
ana, ben = resident("ana", "quay"), resident("ben", "isle")
node("quay"), node("isle")
assert until(lambda: node_status(0) and node_status(1), 20)
page("ana", 0), page("ben", 1), pin_apps(0, 1)
assert until(lambda: node_status(0)["node"]["links"][0]["up"], 60)
open("photo.bin", "wb").write(os.urandom(500_000))
app("ana", "send", "--to", ben, "--until", "saved", "--file", "photo.bin")
start, falls = time.monotonic(), lambda: node_status(0)["node"]["counts"].get("contacts_lost", 0)


def is_shown():
    return "photo.bin" in json.dumps(lines("ben", "list", ana))


until(lambda: time.sleep(1) or falls() or is_shown(), 300)
finish(
    not falls() and is_shown(),
    "the session lasts, and the photo crosses",
    f"it ended {falls()} times in {time.monotonic() - start:.0f} s, after {wire.bytes[0]} B; shown={is_shown()}; "
    f"the isle counts {node_status(1)['node']['counts']}",
)
