"""Ana calls for help, and her app closes. Dev's reply is saved at their gateway. While that restarts he cancels the reply, and his app
then attaches again. Ana opens her app 45 s later. Right: she isn't shown it as a reply that stands. (CONTROL: he cancels it while attached.)"""

import json
import time

from apps import app, lines, resident
from desks import appoint_desks, attach
from listings import all_lines
from nodes import start_node
from regions import gateway, region
from rig import CONTROL, finish, stop, until

REPLY = "Go down to the cellar"

region(gateway("quay", 0))
appoint_desks({"dev": "quay"})
resident("ana", "quay")
quay = start_node("quay", 0, 30)
attach("dev", 1)
app("ana", "call", "The water is at the door")
(call,) = lines("dev", "calls")
app("dev", "mark", "taken", call["id"])
reply = json.loads(app("dev", "send", "--to", call["contact"], REPLY).stdout)
if CONTROL:
    app("dev", "cancel", reply["id"])
time.sleep(3), stop(quay), time.sleep(2)
if not CONTROL:
    app("dev", "cancel", reply["id"])
start_node("quay", 0, 30)
assert until(lambda: lines("dev", "status")[0]["gateway"], 60)
time.sleep(45)
attach("ana", 0), time.sleep(15)
his, hers = ([it["state"] for it in all_lines(who) if it["text"] == REPLY] for who in ("dev", "ana"))
finish(
    "received" not in hers,
    "Ana isn't shown the cancelled reply",
    f"Dev has it as {his}, and Ana has {[(it['state'], it['text']) for it in all_lines('ana')]}",
)
