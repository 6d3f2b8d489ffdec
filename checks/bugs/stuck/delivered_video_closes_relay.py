"""Three gateways hang on one relay of 16 MiB. A video for Zoe, who is away, half fills Ben's gateway. Ana's video for Ben has no room there, but he is attached,
so it is shown and she sees "Delivered". Her next one is for Cai, whose gateway is empty. Nothing has failed, and nothing undelivered is on its way,
so it should be delivered or refused. In the control Zoe has no video waiting."""

import os

from apps import app, page, resident
from nodes import node, node_status
from regions import gateway, link, region
from rig import CONTROL, finish, until

GATEWAYS = ("farm", "hall", "quay")
region(
    gateway("farm", 0),
    gateway("hall", 1, storage_mib=16),
    gateway("quay", 2),
    gateway("ridge", 3, kind="relay", storage_mib=16, apps=None),
    *[link(name, "ridge").replace("10_000_000", "100_000_000") for name in GATEWAYS],
)
resident("ana", "farm")
zoe, ben, cai = resident("zoe", "hall"), resident("ben", "hall"), resident("cai", "quay")
for name in (*GATEWAYS, "ridge"):
    node(name)
assert until(lambda: (s := node_status(0)) and s["node"]["reachable_nodes"] == 4, 20)
page("ana", 0), page("ben", 1), page("cai", 2)


def send_video(to: str, state: str, seconds: int = 60) -> int:
    open("video.mp4", "wb").write(os.urandom(7_800_000))
    words = ["send", "--to", to, "--file", "video.mp4", "--until", state, "--timeout-s", seconds]
    return app("ana", *words, must=False).returncode


if not CONTROL:
    assert send_video(zoe, "saved") == 0
    assert until(
        lambda: node_status(1)["node"]["in_mailboxes"] and not node_status(3)["node"]["store"]["bundles"], 30
    )
assert send_video(ben, "delivered") == 0
code = send_video(cai, "delivered", 150)
ridge = node_status(3)
finish(
    code in (0, 4),
    "Cai's video is delivered or refused in 150 s",
    f"exit code {code}; ridge holds {ridge['node']['store']['live_bytes']} bytes; its drops {ridge['node']['drops']}; its problems {ridge['problems']}",
)
