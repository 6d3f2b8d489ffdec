"""Three gateways share a radio channel with 1% duty. The hill's residents use up its hour of duty with texts and emergencies, and it then loses its power.
Ben, whose home it is, walks to the farm and opens his app. Ana, at the hall, sends him an emergency. The hall and the farm have nearly all their duty.
Right: the hill is found dead, and he gets it by way of its heir. (CONTROL: the hill has duty left when it dies.)"""

import base64
import os
import time

from apart import keep_apart
from apps import app, friends, lines, resident, send
from desks import attach
from nodes import node_counts, node_status, start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, kill, until

WATCH_S = int(os.environ.get("WATCH", 180))


def junk(letters):
    return base64.b64encode(os.urandom(letters))[:letters].decode()


def duty_used(i):
    return round(node_counts(i)["radio"]["duty_used"]["bay"], 2)


air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
NAMES = "hall", "hill", "farm"
region(
    *(gateway(name, i) + radio for i, name in enumerate(NAMES)),
    channel(*NAMES).replace("duty = 0.1", "duty = 0.01"),
)
friends("hall", "hill")
CALLERS, cai = [f"caller{n}" for n in range(24)], resident("cai", "hall")
for who in CALLERS:
    resident(who, "hill"), app(who, "add", cai)
keep_apart(hall=["ana"], hill=CALLERS, farm=["ben"])
_, hill, _ = start_first(*NAMES)
attach("ana", 0)
for who in CALLERS[: 1 if CONTROL else None]:
    for _ in range(3):
        assert send(who, "cai", junk(150), "saved", 20, "--emergency")
assert CONTROL or until(lambda: duty_used(1) > 0.86, 120), duty_used(1)
time.sleep(10)
kill(hill)
attach("ben", 1)
assert send("ana", "ben", "Mother is trapped", "saved", 20, "--emergency")
began = time.monotonic()
has_it = until(lambda: lines("ben", "list", "ana") or time.sleep(2), WATCH_S)
finish(
    has_it,
    "Ben gets the emergency at the farm",
    f"shown={bool(has_it)} after {time.monotonic() - began:.0f} s; the hall and the farm have used {duty_used(0)} and {duty_used(2)} "
    f"of their duty; the hall's problems are {node_status(0)['problems']}",
)
