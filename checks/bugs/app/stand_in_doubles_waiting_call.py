"""Ana calls from a gateway's own page while the gateway is off, so her call waits. Her phone's disk fills, and the gateway comes back. The page changes to its temporary identity, which makes the call.
Maria takes it and closes it. Later Ana frees some space and reloads, as the page has told her to.
Right: the desk has her call once, and it stays closed. (Control: the disk doesn't fill.) Needs chromium."""

import isolated  # noqa: F401, I001
import os
import time

from apps import app, lines
from desks import queue
from nodes import node
from phones import call_for_help, fill_disk, walk_up
from rig import CONTROL, finish, kill, until

WORDS = "The water is in the house"
quay, phone = walk_up()
kill(quay)
call_for_help(phone, WORDS)
time.sleep(3)
fill_disk(100 << 20 if CONTROL else 0)
node("quay")
assert until(lambda: queue("maria"), 90), phone.words()
print(phone.words())
for mark in "taken", "closed":
    app("maria", "mark", mark, lines("maria", "calls")[0]["id"])
time.sleep(10)
os.remove("device/videos")
phone.call("Page.reload")
until(lambda: len(queue("maria")) > 1, 30)
finish(queue("maria") == [(WORDS, "closed")], "one call, which is closed", f"Maria has {queue('maria')}")
