"""Ana's Wi-Fi carries 64 kbit/s. She has 64 unconfirmed texts for someone who is away. She writes 30 texts to Ben, two a second, and then calls for help.
Right: the call is saved within 5 s. Her whole list goes to the gateway for each text and each receipt. (CONTROL: she has no unconfirmed texts.)"""

import os
import time

from apps import app, friends, page, resident, send
from nodes import start_node
from proxies import Narrow
from regions import gateway, region, sign
from rig import BASE, CONTROL, finish, harbor

RATE = int(os.environ.get("MODE") or 64_000)
region(gateway("quay", 0))
harbor("region", "desk", "cove.toml", "desk", resident("desk", "quay")), sign()
path = "cove/nodes/quay/node.toml"
text = open(path).read().replace(f':{BASE + 1}"', f':{BASE + 11}"')
open(path, "w").write(text)
start_node("quay", 0, 30)
wifi = Narrow(BASE + 12, BASE + 11, 10**9)
friends("quay", "quay"), app("ana", "add", resident("cai", "quay"))
(
    app("ana", "--gateway", f"127.0.0.1:{BASE + 12}", "card"),
    app("ben", "--gateway", f"127.0.0.1:{BASE + 11}", "card"),
)
page("ana", 0), page("ben", 1)
assert send("ana", "ben", "Hello")
for number in range(0 if CONTROL else 64):
    assert send("ana", "cai", f"Text {number}", "saved")
time.sleep(3)
wifi.bps, before = RATE, wifi.bytes[0]
for number in range(30):
    assert send("ana", "ben", f"Text {number}", "waiting")
    time.sleep(0.5)
start = time.monotonic()
app("ana", "call", "My father can't breathe", "--until", "saved", "--timeout-s", 150, must=False)
took = time.monotonic() - start
finish(
    took < 5,
    "the call is saved within 5 s",
    f"{took:.1f} s, after {wifi.bytes[0] - before} bytes on {wifi.connections} connections",
)
