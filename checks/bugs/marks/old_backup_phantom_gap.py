"""Ana backs up while three texts await their receipts. Ben gets them. Four days later she restores the backup, and writes again.
Ben must not be told that messages never arrived, as all did. Needs libfaketime. (CONTROL: she restores after one day.)"""

import time

from apps import app, friends, lines, page, send
from clocks import wrong_clock
from nodes import node
from regions import gateway, region
from rig import CONTROL, finish, kill, spawn, until

region(gateway("quay", 0))
ana, ben = friends("quay", "quay")
running = [node("quay"), page("ana", 0)]
for n in range(3):
    assert send("ana", "ben", f"Text {n}", "saved")
app("ana", "backup", "backup", input="seven green herring boxes\n")
running.append(page("ben", 1))
assert until(lambda: [m["state"] for m in lines("ana", "list", "ben")] == ["delivered"] * 3, 20)
for child in running:
    kill(child)
env = wrong_clock("+1d" if CONTROL else "+4d")
app("ana2", "restore", "backup", input="seven green herring boxes\n", env=env)
spawn("quay", "node", "cove/nodes/quay/node.toml", env=env), page("ana2", 2, env=env), page("ben", 3, env=env)
assert until(lambda: app("ana2", "status", must=False).returncode == 0, 15)
assert send("ana2", "ben", "My new laptop", seconds=100)
time.sleep(80)
shown = [m["text"] or m["state"] for m in lines("ben", "list", "ana")]
finish(
    not {"missing", "pending"} & set(shown),
    "Ben has four texts, and no line for one that never came",
    f"he sees {shown}",
)
