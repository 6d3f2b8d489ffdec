"""Quay's mirror is hall, over a link of 64 kbit/s. Ben writes from quay every 3 s. Ana blocks Eve, and 30 s later quay and Ana's phone are destroyed.
The operator gives quay a new disk, and Ana restores her backup. Right: Eve stays blocked. (CONTROL: Ben writes nothing.)"""

import shutil
import time

from apps import PASSPHRASE, app, page, resident, send
from listings import all_texts
from nodes import start_node
from proxies import Narrow, move_port
from regions import gateway, link, region
from rig import BASE, CONTROL, finish, kill, until
from villages import know

RATE = 64_000
region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall").replace("10_000_000", str(RATE)))
move_port("hall", BASE + 3, BASE + 12), Narrow(BASE + 3, BASE + 12, RATE)
shutil.copytree("cove/nodes/quay", "fresh")
quay, _ = start_node("quay", 0, 30), start_node("hall", 1, 30)
cards = {who: resident(who, "quay") for who in ["ana", "ben", "cai", "eve"]}
know("ana", cards, "eve"), know("eve", cards, "ana"), know("ben", cards, "cai")
ana, ben = page("ana", 0), page("ben", 1)
assert send("eve", "ana", "Hello")
app("ana", "backup", "ana.backup", input=PASSPHRASE), time.sleep(20)
for number in range(11):
    assert CONTROL or send("ben", "cai", f"Text {number}", "saved")
    number or app("ana", "trust", "eve", "blocked")
    time.sleep(3 if number < 10 else 0)
kill(quay, ana, ben)
shutil.rmtree("cove/nodes/quay"), shutil.copytree("fresh", "cove/nodes/quay")
start_node("quay", 0, 30), time.sleep(25)
app("new", "restore", "ana.backup", input=PASSPHRASE)
page("new", 2), time.sleep(8), page("eve", 3)
assert send("eve", "ana", "I know where you live", "saved")
finish(
    not until(lambda: time.sleep(1) or "I know where you live" in all_texts("new"), 40),
    "Eve stays blocked",
    f"Ana reads {all_texts('new')}",
)
