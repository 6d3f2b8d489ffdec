"""Three gateways stand in a line, and the middle one has 16 MiB. Photos for Zoe, who lives there and is away, fill a third of it, while smaller ones
pass through to Ben. Ana then sends Ben a video, which would fill it to 69% as it passes. No node or link has a fault, so it should be delivered or refused.
In the control the smaller photos go after Zoe's, so that they leave no waste between hers."""

import os

from apps import app, page, resident
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

region(
    gateway("farm", 0),
    gateway("hall", 1, storage_mib=16, apps=None),
    gateway("quay", 2),
    link("farm", "hall").replace("10_000_000", "100_000_000"),
    link("hall", "quay").replace("10_000_000", "100_000_000"),
)
resident("ana", "farm")
zoe, ben = resident("zoe", "hall"), resident("ben", "quay")
for name in ("farm", "hall", "quay"):
    node(name)
assert until(lambda: (s := node_status(0)) and s["node"]["reachable_nodes"] == 3, 20)
page("ana", 0), page("ben", 1)


def send_file(to: str, size: int, state: str, seconds: int = 30) -> int:
    open("file.bin", "wb").write(os.urandom(size))
    words = ["send", "--to", to, "--file", "file.bin", "--until", state, "--timeout-s", seconds]
    return app("ana", *words, must=False).returncode


photos = [(zoe, 150_000, "saved"), (ben, 80_000, "delivered")] * 40
for photo in sorted(photos, key=lambda it: -it[1]) if CONTROL else photos:
    assert send_file(*photo) == 0
code = send_file(ben, 5_500_000, "delivered", 180)
hall = node_status(1)
store = hall["node"]["store"]
finish(
    code in (0, 4),
    "the video is delivered or refused in 180 s",
    f"exit code {code}; hall holds {store['live_bytes']} live bytes in {store['disk_bytes']} of {store['quota_bytes']}; "
    f"its drops {hall['node']['drops']}; its problems {hall['problems']}",
)
