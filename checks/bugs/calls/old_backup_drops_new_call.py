"""A gateway has been in use for 15 days, and is backed up while stopped. Its card is replaced by an empty one. Maria's desk shows Ana's call, and both their
apps go. The gateway is stopped, and the backup is copied over its folder. The call must go on to Tom. In the control it was in use for 13 days.
Needs libfaketime."""

import os
import shutil
import time

from apps import app, resident, take_plan
from clocks import wrong_clock
from desks import attach, queue
from folders import copy
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, spawn, stop, until

DATA, DAYS = "cove/nodes/hall/data", 13 if CONTROL else 15

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
for name, home in [("maria", "hall"), ("tom", "hill")]:
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
take_plan("maria", "tom")
resident("ana", "hall"), resident("cai", "hall")
hall = spawn(
    "hall",
    "node",
    "cove/nodes/hall/node.toml",
    env={**wrong_clock("+0"), "FAKETIME_DONT_FAKE_MONOTONIC": "0"},
)
assert until(lambda: node_status(0), 10)
wrong_clock(f"+{DAYS}d")
assert until(lambda: node_status(0)["uptime_s"] >= DAYS * 86_400, 10)
open("photo", "wb").write(os.urandom(100_000))
app("cai", "send", "--to", resident("zoe", "hall"), "--file", "photo", "--until", "saved")
time.sleep(3)
stop(hall)
copy(DATA, "backup")
shutil.rmtree(DATA)

hall, _ = node("hall"), node("hill")
maria, _, ana = attach("maria", 0), attach("tom", 1), attach("ana", 2)
app("ana", "call", "The water is in the house")
assert until(lambda: queue("maria"), 20)
time.sleep(5)
stop(maria, ana, hall)
copy("backup", DATA)
node("hall")
finish(
    until(lambda: queue("tom"), 110),
    "the call goes on to Tom",
    f"Tom has {queue('tom')}; problems {node_status(0)['problems']}",
)
