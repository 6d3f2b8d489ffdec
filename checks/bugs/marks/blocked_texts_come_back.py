"""Ana blocks Ben and closes her app. Two days later she opens it out of a gateway's reach, and unblocks him. All that he wrote in
the block is then shown. Right: it stays away. Every clock is right. (libfaketime moves the days on.)"""

import signal
import time

from apps import app, lines, page, resident, send
from clocks import wrong_clock
from nodes import node_status
from regions import gateway, region
from rig import CONTROL, finish, spawn, stop, until

region(gateway("hall", 0))
days = {**wrong_clock("+0"), "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
hall = spawn("hall", "node", "cove/nodes/hall/node.toml", env=days)
assert until(lambda: node_status(0), 20)
ana, ben = resident("ana", "hall"), resident("ben", "hall")
app("ana", "add", ben, "--name", "Ben")
phone = page("ana", 0)
assert send("ben", ana, "hello")
app("ana", "trust", "Ben", "blocked")
time.sleep(2)
stop(phone)

wrong_clock("+1d")
app("ben", "send", "--to", ana, "written a day into the block", env=days)
wrong_clock("+2d")
if CONTROL:
    app("ana", "status", env=days)  # She has a gateway when she unblocks him.
else:
    hall.send_signal(signal.SIGSTOP)
app("ana", "trust", "Ben", "accepted", env=days)
hall.send_signal(signal.SIGCONT)
page("ana", 1, env=days)
time.sleep(5)
app("ben", "send", "--to", ana, "--until", "delivered", "written after it", env=days)
time.sleep(20)
shown = [line["text"] for line in lines("ana", "list", "Ben") if line["text"]]
finish(shown == ["hello", "written after it"], "Ana has nothing from the block", f"she has {shown}")
