"""A script follows Ana's mail with `follow --after`. Her folder is lost and restored from a backup, and an emergency comes.
Given the last revision that it saw, `follow` must print it, or fail. (CONTROL: the folder is not lost.)"""

import shutil
import time

from apps import app, friends, lines, page, send
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, spawn

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
node("quay"), page("ben", 1)
first = page("ana", 0)
assert send("ben", "ana", "Hello")
app("ana", "backup", "backup", input="seven green herring boxes\n")
for n in range(20):
    assert send("ben", "ana", f"Text {n}")
seen = lines("ana", "follow", "--after", 0, "--timeout-s", 2)[-1]["revision"]
kill(first)
if not CONTROL:
    shutil.rmtree("ana")
    app("ana", "restore", "backup", input="seven green herring boxes\n")
follower = spawn("follow", "app", "--folder", "ana", "follow", "--after", seen, "--timeout-s", 25)
time.sleep(3)
assert send("ben", "ana", "The roof is off", "delivered", 20, "--emergency")
code, printed = follower.wait(), open("follow.log").read()
finish(
    "The roof is off" in printed or code not in [0, 6],
    "`follow` prints the emergency, or fails",
    f"Ben sees it delivered; `follow --after {seen}` printed {len(printed.splitlines())} lines and exited with {code}",
)
