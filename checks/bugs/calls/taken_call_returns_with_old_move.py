"""Ana writes a call with no gateway, and moves to a safer app. The call goes, and Maria takes it and helps, but leaves it open.
Twenty days later Ana loses her phone, and restores the move's backup, which is her only one. Tom is on shift.
Right: he gets no new call. Needs libfaketime. (CONTROL: Maria closes the call.)"""

import base64
import os
import shutil
import time

from apps import app, lines, page, resident
from clocks import later_clocks
from commands import answer_to
from desks import appoint_desks, attach, queue, stages
from nodes import start_first
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until


def move_in(i):
    shutil.rmtree("ana")
    app("ana", "restore", "move.bak", input="a long passphrase\n")
    return attach("ana", i)


os.environ.update(later_clocks(0))
region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
appoint_desks({"maria": "hall", "tom": "hill"}), resident("ana", "hall")
app("ana", "call", "My father can't breathe", "--until", "waiting")
old = page("ana", 0)
open("move.bak", "wb").write(base64.b64decode(answer_to("ana", "move_out", passphrase="a long passphrase")))
stop(old), start_first("hall", "hill")
maria, ana = attach("maria", 1), move_in(3)
for call in until(lambda: lines("maria", "calls"), 10):
    app("maria", "mark", "closed" if CONTROL else "taken", call["id"])
time.sleep(4), stop(ana, maria), later_clocks(20 * 24), time.sleep(15)
attach("tom", 2), move_in(4), time.sleep(20)
finish(
    all(stage != "shown" for _, stage in queue("tom")),
    "Tom has no new call",
    f"he has {queue('tom')}, and Ana sees {stages('ana')}",
)
