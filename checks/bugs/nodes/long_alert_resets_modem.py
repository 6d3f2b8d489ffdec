"""A sound radio is quiet for a minute, after a frame of the hall's. The county then issues an alert of ten frames there, which nobody has to answer.
Right: the modem is not reset in the middle of it, and status blames no antenna. (CONTROL: the alert is short.)"""

import base64
import os
import time

from apart import keep_apart
from apps import app, lines, resident, send, take_plan
from desks import attach
from nodes import start_first
from radios import Air
from regions import channel, gateway, modem, region, sign
from rig import BASE, CONTROL, finish, harbor, until

air, tnc = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(gateway("hall", 0), tnc, gateway("isle", 1), tnc, channel("hall", "isle"))
desk = resident("desk", "hall")
harbor("region", "alerter", "cove.toml", "County", desk), sign()
take_plan("desk")
ana = resident("ana", "isle")
keep_apart(hall=["desk"], isle=["ana"])
start_first("hall", "isle")
attach("desk", 0), attach("ana", 1)
time.sleep(40)
heard = None
while heard != len(air.frames):
    assert send("desk", ana, "Only a test", "delivered", 60)
    time.sleep(2)
    heard = len(air.frames)
    until(lambda heard=heard: len(air.frames) > heard, 62)
app("desk", "alert", "send", base64.b64encode(os.urandom(100 if CONTROL else 1700)).decode())
assert until(lambda: lines("ana", "alert", "list"), 120)
time.sleep(3)
blame = [line.strip() for line in open("hall.log") if "hears nobody" in line]
finish(not blame, "the modem stays attached", f"{len(air.modems) - 2} resets, and the hall's log has {blame}")
