"""On a busy radio Ana sends an emergency to Ben, who lacks her card. He answers with two texts, which go as one train.
Ana must see each once, and Ben must see Delivered. (CONTROL: Ben has her card.)"""

import base64
import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, harbor, until

air = Air(BASE + 14)
tnc = modem(tcp=f"127.0.0.1:{BASE + 14}")
region(gateway("quay", 0), tnc, gateway("hill", 1), tnc, channel("quay", "hill"))
ana, ben, cy, di = (
    resident(*each) for each in [("ana", "quay"), ("ben", "hill"), ("cy", "quay"), ("di", "hill")]
)
app("ana", "add", ben), app("cy", "add", di), app("di", "add", cy)
if CONTROL:
    app("ben", "add", ana)
node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
for i, who in enumerate(["ana", "ben", "cy", "di"]):
    page(who, i)
assert send("cy", "di", "All well", seconds=40)
start = time.monotonic()
for _ in range(12):  # Two neighbours keep the channel busy for over a minute.
    for who, to in [("cy", "di"), ("di", "cy")]:
        assert send(who, to, base64.b64encode(os.urandom(900)).decode(), "saved")
time.sleep(6)
assert send("ana", "ben", "The roof is off", "saved", 20, "--emergency")
assert until(lambda: any(each["last"] for each in lines("ben", "list")), 30)
caller = lines("ben", "list")[0]["key"]
answers = ["We are coming", "Stay upstairs"]
for text in answers:
    assert send("ben", caller, text, "saved")


def shown():
    return [m["text"] or m["state"] for m in lines("ana", "list", "ben")[1:]]


def states():
    return [m["state"] for m in lines("ben", "list", caller) if m["text"] in answers]


assert until(lambda: len(shown()) >= 2, 200)
came = time.monotonic()
until(
    lambda: time.sleep(2) or len(shown()) > 2 or states() == ["delivered"] * 2, start + 450 - time.monotonic()
)
waited = time.monotonic() - came
time.sleep(5)
trains = harbor("status", f"127.0.0.1:{BASE + 5}", "--json").stdout.count('"trains"')
finish(
    shown() == answers and states() == ["delivered"] * 2,
    "Ana sees each answer once, and Ben sees both delivered",
    f"{waited:.0f} s after they came Ana sees {shown()}, and Ben sees {states()} (a train went: {bool(trains)})",
)
