"""Ana shelters in Hill, which has a treaty with her county. Her text to Ben, whose app is closed, is saved. She runs `call`, and then `cancel` with the id
that it printed. Right: her call is cancelled, or the command fails, and Ben gets her text. It cancels the text, and the call goes on. (CONTROL: she is at home.)"""

import time

from apps import app, lines, resident, take_plan
from commands import status
from counties import Wifi, appoint, run, start, treaty
from listings import texts
from regions import gateway, region
from rig import CONTROL, finish, until

WORDS = "Bring the insulin to the depot"

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay"), appoint("hal", "depot", "hill")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bea", of="bay"), take_plan("hal", of="hill"), resident("ana", "quay", "bay")
start("quay", 0, "bay"), start("depot", 1, "hill")
app("ana", "add", resident("ben", "quay", "bay")), app("ben", "add", app("ana", "card").stdout.strip())
Wifi("ben", 0 if CONTROL else 1), Wifi("ana", 0 if CONTROL else 1), run("ana")
assert until(lambda: status("ana")["gateway"], 60)
app("ana", "send", "--to", "ben", WORDS)
(call,) = lines("ana", "call", "My father has fallen", "--until", "saved")
stopped = [(it["text"], it["state"]) for it in lines("ana", "cancel", call["id"])]
time.sleep(3)
has_it = until(lambda: WORDS in texts("ben", "ana"), 15)
finish(
    has_it and (WORDS, "cancelled") not in stopped,
    "her text to Ben stands, and he gets it",
    f"cancel printed {stopped}; he has it: {has_it}",
)
