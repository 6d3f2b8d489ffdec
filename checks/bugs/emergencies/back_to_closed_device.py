"""Ana closes her phone, restores its backup on a laptop, chats there, closes that, and goes back to the phone. Ben writes once more and closes his app.
The phone should show his text, or else say that the identity is in use elsewhere. In the control she never uses the laptop."""

import os
import time

from apps import app, friends, lines, page, send
from nodes import node, node_status
from regions import gateway, region
from rig import CONTROL, finish, stop, until

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
node("quay")
phone, bens = page("ana", 0), page("ben", 1)
assert send("ana", "ben", "Hello") and send("ben", "ana", "Hello to you")
time.sleep(3)
app("ana", "backup", "ana.backup", input="correct horse battery\n")
stop(phone)
if not CONTROL:
    app("laptop", "restore", "ana.backup", input="correct horse battery\n")
    laptop = page("laptop", 2)
    assert send("laptop", "ben", "I am on my laptop")
    for n in range(3):
        assert send("ben", "ana", f"To the laptop {n}")
        time.sleep(2)
    stop(laptop)
page("ana", 3)
assert until(lambda: node_status(0)["node"]["attached_apps"] == 2, 30)
assert send("ana", "ben", "Back on my phone", "saved")
time.sleep(3)
assert send("ben", "ana", "The bridge is out, stay home", "saved", 20, "--emergency")
time.sleep(float(os.environ.get("STAY", 10)))
said = lines("ben", "list", "ana")[-1]["state"]
stop(bens)


def shown():
    return [m["text"] or m["state"] for m in lines("ana", "list", "ben")]


def network():
    return lines("ana", "status")[0]["network"]["text"]


is_right = until(
    lambda: "The bridge is out, stay home" in shown() or "another device" in network() or time.sleep(2), 200
)
finish(
    is_right,
    "within 200 s the phone shows Ben's emergency, or says that it has stepped back",
    f"it has {shown()}, and says {network()!r}; Ben saw {said!r}; the gateway holds {node_status(0)['node']['in_mailboxes']} in mailboxes, and counts {node_status(0)['node']['counts']}",
)
