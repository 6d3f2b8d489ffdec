"""Ana lifts a block. Ben then writes to her at their common gateway, which is ten minutes slow, as is his laptop. The gateway's clock is put right.
Ana opens her app and closes it. Ben opens his, and she opens hers again. She must have the text.
Needs libfaketime. (CONTROL: her app stays open.)"""

import os
import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from folds import wording
from regions import gateway, region
from rig import CONTROL, TMP, finish, spawn, stop, until


def clock(name, seconds):
    env = wrong_clock(f"{seconds:+}")
    os.rename("clock", name)
    return {**env, "FAKETIME_TIMESTAMP_FILE": f"{TMP}/{name}"}


def start(seconds):
    return spawn("quay", "node", "cove/nodes/quay/node.toml", env=clock("gateway", seconds))


def seen():
    return [wording(m) for m in lines("ana", "list", "ben")]


DAY = 86400
region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
quay, running = start(0), page("ana", 0)
assert send("ben", "ana", "Hello", seconds=60)
app("ana", "trust", "ben", "blocked")
stop(running, quay)
right, slow = clock("right", DAY), clock("slow", DAY - 600)
app("ana", "trust", "ben", "accepted", env=right)
start(DAY - 600)
app("ben", "send", "--to", "ana", "The road is open", env=slow)
clock("gateway", DAY)
time.sleep(3)
running = page("ana", 1, env=right)
time.sleep(8)
if not CONTROL:
    stop(running)
page("ben", 2, env=slow)
time.sleep(8)
if not CONTROL:
    page("ana", 3, env=right)
finish(
    until(lambda: "The road is open" in seen(), 60),
    "Ana has the text that was written after the block, not folded, as its counted age overrules its date",
    f"she has {seen()}",
)
