"""Five gateways share a channel with 1% duty, whose plan says that 5% of frames are lost, in runs of three. Three of them have lost their power.
Ana, at the hall, sends one short emergency to a relative at each of those. Three minutes later she texts Ben, at the hill, which is up.
Right: he gets it, as the hall has had only four short messages in this hour. (CONTROL: the plan says that losses come singly.)"""

import os
import time

from apps import friends, lines, resident, send
from nodes import node_counts, node_status, start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until

NAMES = "hall", "hill", "farm", "quay", "mill"
BURST = 1 if CONTROL else os.environ.get("BURST", 3)
air, radio = Air(BASE + 19), modem(tcp=f"127.0.0.1:{BASE + 19}")
region(
    *(gateway(name, i) + radio for i, name in enumerate(NAMES)),
    channel(*NAMES).replace("duty = 0.1", f"duty = 0.01\nloss = 0.05\nburst = {BURST}"),
)
friends("hall", "hill")
relatives = [resident("aunt-at-" + name, name) for name in NAMES[2:]]
start_first(*NAMES[:2])
time.sleep(5)
for card in relatives:
    assert send("ana", card, "The water is in the house", "saved", 20, "--emergency")
time.sleep(180)
assert send("ana", "ben", "We are upstairs", "saved")
has_it = until(lambda: lines("ben", "list", "ana") or time.sleep(3), 150)
finish(
    has_it,
    "Ben gets the text",
    f"after 150 s, shown={bool(has_it)}; the hall has used {node_counts(0)['radio']['duty_used']} of its duty, "
    f"on {node_counts(0)['radio']['air_bytes']}; its problems are {node_status(0)['problems']}",
)
