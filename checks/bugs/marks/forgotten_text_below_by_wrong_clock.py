"""Ana's text is saved at her gateway while Ben's is off, and hers then loses power. She restores an earlier backup on a laptop, and writes to Ben at his
gateway. Hers comes back half a minute after it stopped. Ben's clock is five minutes slow. Right: he has the two texts in the order of their writing.
Needs libfaketime. (CONTROL: his clock is right.)"""

import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, link, region
from rig import CONTROL, finish, kill, until

PASSPHRASE = "seven green herring boxes\n"
region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
ana, ben = friends("quay", "hall")
quay, hall = node("quay"), node("hall")
assert send("ana", "ben", "Hello", "saved", 60)
assert until(lambda: lines("ben", "list", "ana"), 60)
assert until(lambda: lines("ana", "list", "ben")[0]["state"] == "delivered", 60)
app("ana", "backup", "backup", input=PASSPHRASE)
kill(hall)
written = ["Hello", "Come to the house", "Do not come, it is flooded"]
assert send("ana", "ben", written[1], "saved", 60)
kill(quay)
node("hall"), page("ben", 1, env=wrong_clock("+0" if CONTROL else "-5m"))
time.sleep(10)
app("laptop", "restore", "backup", input=PASSPHRASE)
assert send("laptop", "ben", written[2], "delivered", 90)
time.sleep(15)
node("quay")


def shown():
    return [it["text"] for it in lines("ben", "list", "ana") if it.get("text")]


assert until(lambda: len(shown()) == len(written), 90), shown()
finish(shown() == written, f"Ben has {written}", f"he has {shown()}")
