"""The hall's modem stops hearing, as a reset would cure. The hall has no mail to send. Ben, on the isle, sends an emergency to Ana at the hall.
Right: the modem is reset within five minutes. (CONTROL: the emergency goes the other way.)"""

import os
import time

from apart import keep_apart
from apps import friends, send
from desks import attach
from nodes import node_status, start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until


class OneEarShut(Air):
    shut = None

    def write(self, fd, frame):
        if fd != self.shut or frame[0]:
            super().write(fd, frame)


air, tnc = OneEarShut(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(gateway("hall", 0), tnc, gateway("isle", 1), tnc, channel("hall", "isle"))
friends("hall", "isle")
keep_apart(hall=["ana"], isle=["ben"])
start_first("hall"), until(lambda: air.modems, 20), start_first("isle")
attach("ana", 0), attach("ben", 1)
assert send("ana", "ben", "Hello", "delivered", 60)
time.sleep(10)
air.shut, began = air.modems[0], time.monotonic()
assert send(*(("ana", "ben") if CONTROL else ("ben", "ana")), "Help", "saved", 20, "--emergency")
is_reset = until(lambda: "hears nobody" in open("hall.log").read(), int(os.environ.get("WAIT_S", "300")))
finish(
    is_reset,
    "the deaf modem is reset",
    f"reset: {is_reset}, after {time.monotonic() - began:.0f} s; the hall's problems are {node_status(0)['problems']}",
)
