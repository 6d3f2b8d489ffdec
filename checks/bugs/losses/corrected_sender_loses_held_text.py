"""Ana blocks Ben, and unblocks him ten minutes later. He then writes, on a laptop that is five minutes slow, as is his gateway. Both are put right, and his
gateway restarts, before he next opens his app. Ana must get the text. Needs libfaketime. (CONTROL: the clocks stay slow.)"""

import os
import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from folds import wording
from regions import gateway, link, region
from rig import CONTROL, TMP, finish, spawn, stop, until


def clock(name, seconds):
    env = wrong_clock(f"{seconds:+}")
    os.rename("clock", name)
    return {**env, "FAKETIME_TIMESTAMP_FILE": f"{TMP}/{name}"}


def start(name, env):
    return spawn(name, "node", f"cove/nodes/{name}/node.toml", env=env)


def seen():
    return [wording(m) for m in lines("ana", "list", "ben")]


region(gateway("quay", 0), gateway("hall", 1), link("quay", "hall"))
ana, ben = friends("quay", "hall")
right, slow = clock("right", 0), clock("slow", 0)
quay, running = start("quay", right), page("ana", 0, env=right)
hall = start("hall", slow)
assert send("ben", "ana", "Hello", seconds=60)
app("ana", "trust", "ben", "blocked")
for child in (running, quay, hall):
    stop(child)
clock("right", 600), clock("slow", 300)
_, running = start("quay", right), page("ana", 2, env=right)
time.sleep(5)
app("ana", "trust", "ben", "accepted")
stop(running)
hall = start("hall", slow)
time.sleep(8)
app("ben", "send", "--to", "ana", "The road is open", env=slow)
page("ana", 3, env=right)
time.sleep(8)
stop(hall)
if not CONTROL:
    clock("slow", 600)
start("hall", slow)
time.sleep(5)
page("ben", 1, env=slow)
assert send("ben", "ana", "Did you get that?", seconds=60)
finish(
    until(lambda: "(The road is open)" in seen(), 30),
    "Ana has the text that was written after the block, folded for its date",
    f"she has {seen()}",
)
