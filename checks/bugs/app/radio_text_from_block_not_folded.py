"""Only radio joins Ana's gateway to Ben's. She blocks him, and closes her app. He writes, and his text waits at her gateway, which is
then off for 20 s. Meanwhile she lifts the block. The text is shown as a new one, written after the block.
Right: it is folded. (CONTROL: her gateway is only paused for that time.)"""

import signal
import time

from apart import keep_apart
from apps import app, friends, lines, page, send
from nodes import node_counts, start_first, start_node
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, kill, until

air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("quay", 0) + radio, gateway("isle", 1) + radio, channel("quay", "isle"))
friends("quay", "isle")
keep_apart(quay=["ana"], isle=["ben"])
quay, _ = start_first("quay", "isle")
ana, _ = page("ana", 0), page("ben", 1)
assert send("ben", "ana", "Hello", "delivered", 120)
app("ana", "trust", "ben", "blocked")
time.sleep(3), kill(ana), time.sleep(1)
held = node_counts()["in_mailboxes"]
assert send("ben", "ana", "Written in the block", "saved")
written = time.time()
assert until(lambda: node_counts()["in_mailboxes"] > held, 120)
time.sleep(2)
quay.send_signal(signal.SIGSTOP) if CONTROL else kill(quay)
time.sleep(20)
page("ana", 2), app("ana", "trust", "ben", "accepted")
quay.send_signal(signal.SIGCONT) if CONTROL else start_node("quay", 0, 60)
line = until(lambda: lines("ana", "list", "ben")[1:], 120)[0]
finish(
    line["state"] == "folded",
    "the text is folded",
    f"it is {line['state']}, and dated {line['written_at_ms'] / 1000 - written:.0f} s late",
)
