"""On a Wi-Fi of 500 kbit/s, Ana begins to send a video of 7 MB to an empty gateway of 16 MiB, and cancels it after 3 s. She then writes three texts to Ben,
whose phone is off. None should be refused, as the store holds nothing. In the control she sends no video."""

import json
import os
import time

from apps import app, lines, page, resident
from nodes import node_status, start_node
from proxies import throttle
from regions import gateway, region
from rig import BASE, CONTROL, finish, until

RATE_BPS = 500_000


region(gateway("quay", 0, storage_mib=16))
config = open("cove/nodes/quay/node.toml").read()
open("cove/nodes/quay/node.toml", "w").write(config.replace(f":{BASE + 1}", f":{BASE + 10}"))
throttle(BASE + 1, BASE + 10, RATE_BPS)
ana, ben = resident("ana", "quay"), resident("ben", "quay")
start_node("quay", 0, within_s=30)
page("ana", 0)
assert until(lambda: lines("ana", "status")[0]["gateway"], 30)
if not CONTROL:
    open("roof.mp4", "wb").write(os.urandom(7_000_000))
    video = json.loads(
        app("ana", "send", "--to", ben, "--file", "roof.mp4", "--until", "waiting").stdout.splitlines()[-1]
    )
    time.sleep(3), app("ana", "cancel", video["id"])
codes = [
    app("ana", "send", "--to", ben, text, must=False).returncode
    for text in ("Never mind", "We are fine", "The road is open")
]
finish(
    codes == [0, 0, 0],
    "all three texts are saved",
    f"exit codes {codes}, the last with {lines('ana', 'list', ben)[-1]['refusal']}; the store holds {node_status(0)['node']['store']['live_bytes']} B",
)
