"""The region keeps calls for 14 days. Ana writes a call and finds no gateway for four days. She moves to another app, which opens the backup at once and finds one.
Right: Maria gets the call. Needs libfaketime. (CONTROL: Ana stays with her first app.)"""

import base64
import os
import shutil
import time

from apps import app, lines, page, resident
from clocks import later_clocks
from commands import answer_to
from desks import appoint_desks, attach, queue
from nodes import start_first
from regions import gateway, region
from rig import CONTROL, finish, stop, until

os.environ.update(later_clocks(0))
region("lifetime_days = 14\n", gateway("hall", 0))
appoint_desks({"maria": "hall"}), resident("ana", "hall")
app("ana", "call", "We are on the roof with no water", "--until", "waiting")
later_clocks(96)
old = page("ana", 0)
time.sleep(3)
if not CONTROL:
    open("move.bak", "wb").write(
        base64.b64decode(answer_to("ana", "move_out", passphrase="a long passphrase"))
    )
    stop(old), shutil.rmtree("ana")
    app("ana", "restore", "move.bak", input="a long passphrase\n"), page("ana", 2)
start_first("hall"), attach("maria", 1)
finish(
    until(lambda: time.sleep(2) or queue("maria"), 45),
    "Maria has the call",
    f"she has {queue('maria')}, and Ana sees {[it['state'] for talk in lines('ana', 'list') for it in lines('ana', 'list', talk['key'])]}",
)
