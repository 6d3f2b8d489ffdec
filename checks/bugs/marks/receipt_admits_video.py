"""A gateway of 16 MiB holds Ana's video of 6 MB for Dee, whose phone is off, and Ben's receipt for a text of hers. She queues a second video while
it restarts. That has no room, so it should be refused, and Ben's small photo should still be saved. In the control Ben has not read her text."""

import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status, start_node
from regions import gateway, region
from rig import CONTROL, finish, stop, until


def send_file(who, size, state):
    open("roof.mp4", "wb").write(os.urandom(size))
    app(who, "send", "--to", dee, "--file", "roof.mp4", "--until", state, "--timeout-s", 20, must=False)


def last_state(who):
    return [line["state"] for line in lines(who, "list", dee) if line["file"]][-1]


region(gateway("quay", 0, storage_mib=16))
_, ben, dee = (resident(who, "quay") for who in ("ana", "ben", "dee"))
quay = start_node("quay", 0, within_s=30)
phone = page("dee", 2)
assert until(lambda: lines("dee", "status")[0]["gateway"], 30)
stop(phone)
assert send("ana", ben, "Are you well?", "saved")
stop(quay)
quay = node("quay")
send_file("ana", 6_000_000, "saved")
assert last_state("ana") == "saved"
if not CONTROL:
    page("ben", 1)
    assert until(lambda: node_status(0)["node"]["counts"].get("submitted", 0) > 1, 60)
time.sleep(2)
stop(quay)
send_file("ana", 7_000_000, "waiting")
start_node("quay", 0, within_s=30)
page("ana", 0)
until(lambda: last_state("ana") != "waiting", 30)
send_file("ben", 300_000, "saved")
states, store = [last_state("ana"), last_state("ben")], node_status(0)["node"]["store"]
finish(
    states == ["refused", "saved"],
    "the video is refused, and the photo is saved",
    f"they are {states}, and the store is {100 * store['live_bytes'] // store['quota_bytes']}% full",
)
