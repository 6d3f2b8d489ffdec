"""400 residents of quay come to a shelter that only radio reaches, and Ana is one of them. Quay is sound, and the air is idle.
A minute later Ben sends her an emergency from quay. It should be shown in seconds. In the control she comes to the shelter alone."""

import base64
import json
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status, start_node
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until

CROWD = int(os.environ.get("CROWD", 400))
air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(
    gateway("quay", 0, apps=None),
    tnc,
    gateway("shelter", 1),
    tnc,
    channel("quay", "shelter").replace("duty = 0.1", "duty = 1.0"),
)
text = (
    open(path := "cove/nodes/quay/node.toml").read().replace(":4557", f":{BASE + 1}")
)  # Phones find only the shelter by themselves.
open(path, "w").write(text)
pool = ThreadPoolExecutor(3)
names = [f"r{i}" for i in range(CROWD)]
cards = dict(zip(names, pool.map(lambda name: resident(name, "quay"), names), strict=True))
ana = max(
    names, key=lambda name: base64.b32decode(cards[name].split(":")[1][:8])
)  # A shelter names its visitors in the order of their keys.
ben = resident("ben", "quay")
app("ben", "add", cards[ana]), app(ana, "add", ben)
node("quay")
page("ben", 0)
with socket.socket(socket.AF_UNIX) as script:
    script.connect("ben/app.sock")
    script.sendall(json.dumps({"do": "add_gateway", "address": f"127.0.0.1:{BASE + 1}"}).encode() + b"\n")
    assert until(lambda: node_counts(0).get("attached_apps"), 60)
start_node("shelter", 1, within_s=10)
crowd = [] if CONTROL else [name for name in names if name != ana]
assert all(pool.map(lambda name: until(lambda: app(name, "status", must=False).returncode == 0, 60), crowd))
page(ana, 1)
assert (
    until(lambda: lines(ana, "status")[0]["gateway"] == "shelter", 30)
    and lines("ben", "status")[0]["gateway"] == "quay"
)
time.sleep(60)
start, spent = time.monotonic(), air.seconds
assert send("ben", cards[ana], "Mum has fallen, where are her pills?", "saved", 20, "--emergency")
is_shown = until(
    lambda: any(m["is_emergency"] for m in lines(ana, "list", ben)) or time.sleep(1),
    int(os.environ.get("PATIENCE_S", 120)),
)
waited = time.monotonic() - start
finish(
    is_shown and waited < 60,
    "Ben's emergency is shown within 60 s",
    f"shown={bool(is_shown)} after {waited:.0f} s, in which the channel was busy for {air.seconds - spent:.0f} s; "
    f"quay holds {node_status(0)['node']['in_mailboxes']} in mailboxes, and the shelter has sent {node_status(1)['node']['counts'].get('note_batches')} batches of notes",
)
