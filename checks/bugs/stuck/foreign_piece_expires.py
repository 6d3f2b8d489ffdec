"""Two gateways are never at a foreign bundle node together: each calls there in turn, two hours after the other. The node keeps a bundle for its lifetime.
Ana's photo of 300 KB is saved before her gateway's first call. It must cross within three rounds. The nodes' clocks jump between calls.
Needs libfaketime. (CONTROL: the calls are 40 minutes apart.)"""

import os
import time

from apps import app, resident, send
from clocks import wrong_clock
from nodes import node_status
from regions import gateway, link, region
from relay import SlowRelay
from rig import BASE, CONTROL, finish, spawn, until

region(gateway("quay", 0), gateway("isle", 1), link("quay", "isle"))
ana, ben = resident("ana", "quay"), resident("ben", "isle")
relay = SlowRelay(BASE + 14)
relay.stand_in("quay", "isle")
env = {**wrong_clock("+0"), "FAKETIME_DONT_FAKE_MONOTONIC": "0"}


def start(name):
    return spawn(name, "node", f"cove/nodes/{name}/node.toml", env=env)


relay.away = {1, 2}
start("quay"), start("isle")
assert until(lambda: node_status(0) and node_status(1), 20)
open("photo.bin", "wb").write(os.urandom(300_000))
assert send("ana", ben, "A photo follows", "saved")
app("ana", "send", "--to", ben, "--until", "saved", "--file", "photo.bin")


def held():
    return node_status(1)["node"]["in_mailboxes"]


for call in range(6):
    relay.away = {2 - call % 2}
    time.sleep(8 if call % 2 else 20)
    relay.away = {1, 2}
    time.sleep(3)
    if held() == 2:
        break
    relay.skipped_s += 2400 if CONTROL else 7200
    wrong_clock(f"+{relay.skipped_s}")
    time.sleep(3)
finish(
    held() == 2,
    "the text and the photo are in Ben's mailbox within three rounds",
    f"{held()} are after {call + 1} calls; large bundles that went in: {[size for _, _, size in relay.sizes if size > 9999]}, and that expired there: "
    f"{[size for size in relay.expired if size > 9999]}",
)
