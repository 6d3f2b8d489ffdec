"""Ana calls for help, and backs her app up. Dev writes 150 replies, and cancels the 130th to the last while her app is closed, so she never gets those.
She then restores the backup. Right: she is still shown none of the cancelled ones. (CONTROL: he writes 30, and cancels the last 21.)"""

import json
import time

from apps import app, lines, resident
from desks import appoint_desks, attach
from listings import all_lines
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, stop

COUNT, PASSPHRASE = 30 if CONTROL else 150, "correct horse battery\n"


def shown(who):
    return {it["text"] for it in all_lines(who) if it["state"] == "received"}


region(gateway("quay", 0))
appoint_desks({"dev": "quay"}), resident("ana", "quay")
start_node("quay", 0, 30), attach("dev", 1)
app("ana", "call", "The water is at the door")
(call,) = lines("dev", "calls")
app("dev", "mark", "taken", call["id"])
app("ana", "backup", "ana.backup", input=PASSPHRASE)
replies = [
    json.loads(app("dev", "send", "--to", call["contact"], f"Reply {n}").stdout) for n in range(1, COUNT + 1)
]
for reply in replies[-21:]:
    app("dev", "cancel", reply["id"])
cancelled = {it["text"] for it in replies[-21:]}
time.sleep(3)
phone = attach("ana", 0)
time.sleep(20)
assert len(shown("ana")) == COUNT - 21 and not shown("ana") & cancelled, shown("ana")
stop(phone)
app("new", "restore", "ana.backup", input=PASSPHRASE)
attach("new", 2), time.sleep(45)
finish(
    not shown("new") & cancelled,
    "no cancelled reply is shown",
    f"she has {len(shown('new'))} replies, with {sorted(shown('new') & cancelled)}",
)
