"""On a busy radio Ana sends an emergency to Ben, who lacks her card. He answers with two texts, which go as one train.
Her next emergency must still be shown at once, and not wait for all the texts. (CONTROL: he answers with one text.)"""

import base64
import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until

air = Air(BASE + 14)
tnc = modem(tcp=f"127.0.0.1:{BASE + 14}")
region(gateway("quay", 0), tnc, gateway("hill", 1), tnc, channel("quay", "hill"))
ana, ben, cy, di = (
    resident(*each) for each in [("ana", "quay"), ("ben", "hill"), ("cy", "quay"), ("di", "hill")]
)
app("ana", "add", ben), app("cy", "add", di), app("di", "add", cy)
node("quay"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
for i, who in enumerate(["ana", "ben", "cy", "di"]):
    page(who, i)
assert send("cy", "di", "All well", seconds=40)
for _ in range(12):  # Two neighbours keep the channel busy for over a minute.
    for who, to in [("cy", "di"), ("di", "cy")]:
        assert send(who, to, base64.b64encode(os.urandom(900)).decode(), "saved")
for _ in range(16):  # And Ana's side for longer.
    assert send("cy", "di", base64.b64encode(os.urandom(900)).decode(), "saved")
time.sleep(6)
assert send("ana", "ben", "The roof is off", "saved", 20, "--emergency")
assert until(lambda: any(each["last"] for each in lines("ben", "list")), 30)
caller = lines("ben", "list")[0]["key"]
answers = ["We are coming", "Stay upstairs"][: 1 if CONTROL else 2]
for text in answers:
    assert send("ben", caller, text, "saved")


def shown():
    return [m["text"] or m["state"] for m in lines("ana", "list", "ben")[1:]]


assert until(lambda: len(shown()) >= len(answers), 200)
start = time.monotonic()
assert send("ana", "ben", "We are on the roof", "saved", 20, "--emergency")
is_shown = until(lambda: any(m["text"] == "We are on the roof" for m in lines("ben", "list", caller)), 150)
waited = time.monotonic() - start
finish(
    is_shown and waited < 30,
    "her next emergency is shown within 30 s",
    f"shown={is_shown} after {waited:.0f} s",
)
