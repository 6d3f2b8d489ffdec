"""Ana and Zoe share a home and, by chance, a hint. The home goes off, and Zoe, who has had ten texts, moves to its heir. The heir takes custody of Ben's
radio train for Ana, whose phone is off. Ben's gateway then goes off. Ana should get his texts. In the control Zoe's hint is another."""

import base64
import os
import time

from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, finish, kill, stop, until
from twins import make_twins

air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(
    gateway("quay", 0),
    gateway("shed", 1),
    tnc,
    gateway("hill", 2),
    tnc,
    link("quay", "shed"),
    channel("shed", "hill"),
)
make_twins()
ana, zoe = (app(who, "card").stdout.strip() for who in ("ana", "zoe"))
ben, cy, di = resident("ben", "hill"), resident("cy", "hill"), resident("di", "shed")
quay, shed, hill = node("quay"), node("shed"), node("hill")
assert until(lambda: node_counts(0).get("reachable_nodes") == 2 and node_status(2), 20)
phones = {who: page(who, i) for i, who in enumerate(["ana", "zoe", "ben", "cy", "di"])}
assert send("ben", ana, "Hello", "delivered", 60) and send("ana", ben, "Hello to you", "delivered", 60)
assert all(send("di", zoe, f"Chat {n}") for n in range(10)) and send("cy", di, "All well", "delivered", 60)
time.sleep(3)
stop(phones["ana"])
for _ in range(12):  # Two neighbours keep the channel busy for over a minute.
    for who, to in [("cy", di), ("di", cy)]:
        assert send(who, to, base64.b64encode(os.urandom(900)).decode(), "saved")
time.sleep(6)
texts = ["We are at the school", "Bring water"]
assert all(send("ben", ana, text, "saved") for text in texts)
assert until(lambda: "trains" in node_status(2)["node"]["counts"] or time.sleep(0.5), 170), "no train went"
stop(phones["ben"])
kill(quay)
for who, to in [("cy", di), ("di", cy)]:  # So that the train goes next.
    for message in lines(who, "list", to):
        app(who, "cancel", message["id"], must=False)
time.sleep(40)  # Long enough for the train to cross, and too short for a repair.
origin = node_status(2)["node"]
kill(hill)
assert until(lambda: lines("zoe", "status")[0]["gateway"] == "shed", 60)
time.sleep(20)  # Quay now counts as gone.
held = node_status(1)["node"]["in_mailboxes"]
node("quay"), page("ana", 0)


def shown():
    return [m["text"] for m in lines("ana", "list", ben) if m["text"] in texts]


finish(
    until(lambda: shown() == texts, 60),
    "the saved texts, of which the heir took custody, are shown within 60 s",
    f"Ana has {shown()}; when hill went off it kept {origin['kept_for_repair']} of its {origin['store']['bundles']} bundles only for repair, and the heir held {held}",
)
