"""Ana and Zoe share a home and, by chance, a hint. The home dies, and Zoe, who has had a long chat, moves to its heir. The heir takes
custody of a text for Ana, whose phone is off. The sender's gateway then goes off. Ana should get it from the heir. In the control Zoe's hint is another."""

import json
import socket
import time

from apps import app, lines, page, resident, send
from nodes import node, node_counts, node_status
from regions import gateway, link, region
from rig import finish, kill, stop, until
from twins import make_twins

region(gateway("quay", 0), gateway("shed", 1), gateway("hill", 2), link("quay", "shed"), link("shed", "hill"))
make_twins()
ana, zoe = (app(who, "card").stdout.strip() for who in ("ana", "zoe"))
ben, yan = resident("ben", "hill"), resident("yan", "hill")
quay, shed, hill = node("quay"), node("shed"), node("hill")
assert until(lambda: node_counts(0).get("reachable_nodes") == 3, 20)
phones = {who: page(who, i) for i, who in enumerate(["ana", "zoe", "ben", "yan"])}
assert send("ben", ana, "Hello") and send("ana", ben, "Hello to you")
assert send("yan", zoe, "Hello")
script = socket.socket(socket.AF_UNIX)
script.connect("yan/app.sock")
talk = script.makefile("rw")
for n in range(1100):
    print(
        json.dumps({"do": "send", "contact": zoe, "label": n + 1, "content": {"text": f"Chat {n}"}}),
        file=talk,
        flush=True,
    )
    while "answer" not in json.loads(talk.readline()):
        pass
script.close()
assert send("yan", zoe, "That is all", "delivered", 60)
time.sleep(3)
stop(phones["ana"])
kill(quay)
assert until(lambda: lines("zoe", "status")[0]["gateway"] == "shed", 60)
time.sleep(35)  # Quay now counts as gone.
assert send("ben", ana, "We are at the school", "saved")
assert until(lambda: node_status(2)["node"]["kept_for_repair"] == 1, 30), "the heir never took custody"
stop(phones["ben"])
time.sleep(2)
kill(hill)
held = node_status(1)["node"]["in_mailboxes"]
node("quay"), page("ana", 0)
is_shown = until(lambda: any(m["text"] == "We are at the school" for m in lines("ana", "list", ben)), 120)
finish(
    is_shown,
    "the saved text, of which the heir took custody, is shown within 120 s",
    f"shown={is_shown}; the heir held {held} bundles when the sender's gateway went off; shed and quay now hold "
    f"{[node_status(i)['node']['store']['bundles'] for i in (1, 0)]}",
)
