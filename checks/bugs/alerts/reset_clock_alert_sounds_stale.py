"""An alerter's clock has been reset. She issues an alert of 15 seconds with no gateway, and closes her app. It next runs when that time is over, with
its clock put right. Right: the alert doesn't sound. It is dated as new. (CONTROL: her clock is right throughout.)"""

import time

from apps import app, lines
from clocks import wrong_clock
from office import county, start_gateway
from regions import gateway
from rig import CONTROL, finish, stop

county("hall", gateway("hall", 0))
hall = start_gateway("hall")
app("desk", "alert", "list")
stop(hall)
env = None if CONTROL else wrong_clock("-900d")
app("desk", "alert", "send", "Leave now", "--hours", 15 / 3600, must=False, env=env)
time.sleep(16)
start_gateway("hall")
app("desk", "alert", "send", "Boil your water")
heard = lines("nia", "alert", "list")
said = [it["wordings"][0]["text"] for it in heard if it["state"] != "expired"]
finish(said == ["Boil your water"], "only the new alert sounds", f"Nia has {said}")
