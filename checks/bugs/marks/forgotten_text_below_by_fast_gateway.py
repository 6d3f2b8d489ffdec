"""Ana's text is saved at her gateway while Ben's is off, and hers then loses power. She restores an earlier backup on a laptop, and writes to Ben at his
gateway. Hers comes back half a minute after it stopped. Her gateway's clock is 50 s fast, and every other is right. Right: he has the two texts in the order of their writing, or
else a divider between them says that their order may be wrong.
Needs libfaketime. (CONTROL: it is right too.)"""

import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, link, region
from rig import CONTROL, finish, kill, spawn, until

PASSPHRASE = "seven green herring boxes\n"
region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
ana, ben = friends("quay", "hall")
FAST = wrong_clock("+0" if CONTROL else "+50")
quay, hall = spawn("quay", "node", "cove/nodes/quay/node.toml", env=FAST), node("hall")
assert send("ana", "ben", "Hello", "saved", 60)
assert until(lambda: lines("ben", "list", "ana"), 60)
assert until(lambda: lines("ana", "list", "ben")[0]["state"] == "delivered", 60)
app("ana", "backup", "backup", input=PASSPHRASE)
kill(hall)
written = ["Hello", "Come to the house", "Do not come, it is flooded"]
assert send("ana", "ben", written[1], "saved", 60)
kill(quay)
node("hall"), page("ben", 1)
time.sleep(10)
app("laptop", "restore", "backup", input=PASSPHRASE)
assert send("laptop", "ben", written[2], "delivered", 90)
time.sleep(15)
spawn("quay", "node", "cove/nodes/quay/node.toml", env=FAST)


def shown():
    return [it["text"] for it in lines("ben", "list", "ana") if it.get("text")]


assert until(lambda: len(shown()) == len(written), 90), shown()
said = [it["text"] or "divider" for it in lines("ben", "list", "ana") if it["text"] or it["is_divider"]]
is_doubted = not CONTROL and said == [written[0], written[2], "divider", written[1]]
finish(shown() == written or is_doubted, f"Ben has {written}, or a divider", f"he has {said}")
