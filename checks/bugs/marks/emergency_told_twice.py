"""On a busy radio, Ana sends one emergency to Ben, who lacks her card. He runs the manual's `follow | jq` line, which pages someone for each
received emergency. It prints hers twice, under two keys. Right: once. (CONTROL: Ben has her card.)"""

import base64
import json
import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, spawn, until

air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(gateway("quay", 0), tnc, gateway("hill", 1), tnc, channel("quay", "hill"))
ana, ben = resident("ana", "quay"), resident("ben", "hill")
app("ana", "add", ben)
resident("cy", "quay"), app("cy", "add", resident("di", "hill"))
if CONTROL:
    app("ben", "add", ana)
node("quay"), node("hill"), page("ana", 0), page("ben", 1)
assert until(lambda: node_status(0) and node_status(1), 30)
spawn("follow", "app", "--folder", "ben", "follow", "--after", 0)
page("cy", 2)
for _ in range(
    6
):  # A neighbour keeps the channel busy, so that Ana's identity comes well after her emergency.
    assert send("cy", "di", base64.b64encode(os.urandom(900)).decode(), "saved")
time.sleep(6)
assert send("ana", "ben", "The roof is off", "delivered", 120, "--emergency")
assert until(lambda: [talk["party"] for talk in lines("ben", "list")] == ["person"], 200)
time.sleep(5)
printed = [json.loads(line) for line in open("follow.log")]
paged = [
    (m["id"], m["contact"][:8], m["text"]) for m in printed if m["state"] == "received" and m["is_emergency"]
]
finish(len(paged) == 1, "one line for the emergency", f"{paged}")
