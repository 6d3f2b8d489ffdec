"""A link that is planned as 10 Mbit/s fades to 30 kbit/s, under real TCP, and Ana sends a photo of 400 KB. The fade may end a few sessions.
Then one must last, and the photo must cross. Needs unshare, ip, nft and /dev/net/tun. (CONTROL: it doesn't fade.)"""

import json
import os
import time

import isolated  # noqa: F401
from apps import app, lines, page, resident
from line import Wire, pin_apps
from nodes import node, node_status
from regions import region
from rig import CONTROL, finish, until

wire = Wire(10_000_000, 0.005)
region(*wire.parts("quay", "isle"))
ana, ben = resident("ana", "quay"), resident("ben", "isle")
node("quay"), node("isle")
assert until(lambda: node_status(0) and node_status(1), 20)
page("ana", 0), page("ben", 1), pin_apps(0, 1)
assert until(lambda: node_status(0)["node"]["links"][0]["up"], 60)
time.sleep(5)
if not CONTROL:
    wire.bps = 30_000
open("photo.bin", "wb").write(os.urandom(400_000))
app("ana", "send", "--to", ben, "--until", "saved", "--file", "photo.bin")
start, falls = time.monotonic(), lambda: node_status(0)["node"]["counts"].get("contacts_lost", 0)


def is_shown():
    return "photo.bin" in json.dumps(lines("ben", "list", ana))


until(lambda: time.sleep(1) or is_shown(), 400)
finish(
    is_shown() and falls() <= 3,
    "the photo crosses, and few sessions end",
    f"shown={is_shown()} after {time.monotonic() - start:.0f} s, {falls()} ends and {wire.bytes} B; "
    f"the drops are {node_status(0)['node']['drops']} and {node_status(1)['node']['drops']}",
)
