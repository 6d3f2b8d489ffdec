"""Only radio joins Ana's gateway to Ben's. Her text is saved, and her gateway loses power before it has crossed. She restores an earlier backup on a laptop, and
writes to Ben at his gateway. Hers then comes back. Every clock is right. Right: Ben has the two texts in the order of their writing. (CONTROL: her gateway is only paused.)"""

import signal
import time

from apps import app, friends, lines, page, send
from nodes import node, node_status
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until

PASSPHRASE = "seven green herring boxes\n"
air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(gateway("quay", 0), tnc, gateway("hall", 1), tnc, channel("quay", "hall"))
ana, ben = friends("quay", "hall")
quay, _ = node("quay"), node("hall")
assert until(lambda: node_status(0) and node_status(1) and len(air.modems) == 2, 60)
page("ben", 1)
assert send("ana", "ben", "Hello", "delivered", 90, "--emergency")
app("ana", "backup", "backup", input=PASSPHRASE)
written = ["Hello", "Come to the house", "Do not come, it is flooded"]
air.deaf.update(air.modems)
assert send("ana", "ben", written[1], "saved", 60)
time.sleep(1)
quay.send_signal(signal.SIGSTOP if CONTROL else signal.SIGKILL)
time.sleep(10)
app("laptop", "restore", "backup", input=PASSPHRASE)
assert send("laptop", "ben", written[2], "delivered", 90)
time.sleep(15)
air.deaf.clear()
quay.send_signal(signal.SIGCONT) if CONTROL else node("quay")


def shown():
    return [it["text"] for it in lines("ben", "list", "ana") if it.get("text")]


assert until(lambda: time.sleep(1) or len(shown()) == len(written), 150), shown()
finish(shown() == written, f"Ben has {written}", f"he has {shown()}")
