"""Ana's home is gone, and its nearest heir lies behind a daily link. She is attached at a shelter that Ben's gateway reaches by radio in a second.
His emergency should reach her there, and not wait for the window. In the control the island is far away, and so a later heir."""

import json
import socket
import time

from apps import lines, page, resident, send
from nodes import node, node_counts, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, until

air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
daily = f"every_s = 86400\nfor_s = 600\noffset_s = {(int(time.time()) + 20 * 3600) % 86400}\n"


def fiber(a, b):
    return link(a, b).replace('"wifi"', '"fiber"')


region(
    gateway("home", 0),
    gateway("isle", 1, x_km=40 if CONTROL else 1),
    gateway("quay", 2),
    tnc,
    gateway("croft", 3, apps=None),
    tnc,
    fiber("home", "quay"),
    link("quay", "isle").replace('"wifi"', '"satellite"') + daily,
    channel("quay", "croft").replace("duty = 0.1", "duty = 1.0"),
)
text = open(path := "cove/nodes/croft/node.toml").read().replace(":4557", f":{BASE + 10}")
open(path, "w").write(text)
ana, ben = resident("ana", "home"), resident("ben", "quay")
node("croft")
page("ana", 0)
script = socket.socket(socket.AF_UNIX)
script.connect("ana/app.sock")
script.sendall(json.dumps({"do": "add_gateway", "address": f"127.0.0.1:{BASE + 10}"}).encode() + b"\n")
assert until(lambda: node_counts(3).get("attached_apps"), 30)
node("quay"), page("ben", 1)
time.sleep(90)  # Her home now counts as gone.
assert lines("ana", "status")[0]["gateway"] == "croft"
assert send("ben", ana, "Dad is hurt, come to the clinic", "saved", 20, "--emergency")
start = time.monotonic()
is_shown = until(lambda: any(m["text"] for m in lines("ana", "list", ben)) or time.sleep(2), 300)
finish(
    is_shown,
    "the emergency is shown within 300 s",
    f"shown={bool(is_shown)} after {time.monotonic() - start:.0f} s; Ana is at {lines('ana', 'status')[0]['gateway']}; quay lists {node_status(2)['stuck_emergency']}",
)
