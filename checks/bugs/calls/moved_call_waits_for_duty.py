"""Only a radio with 1% duty joins two desks, and nothing fails. Ben, at the hall, texts the hill until texts have used their part of the hour's duty.
Nobody is at Maria's laptop in the hall. Twelve residents call, 2 s apart. Tom's app runs on the hill.
Right: each call reaches Tom soon after its untouched minute, as the modem has duty left for emergencies. (Control: nobody texts.)"""

import base64
import os
import time

from apart import keep_apart
from apps import app, resident, send
from desks import appoint_desks, attach, queue
from nodes import node_status, start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until

CALLS = {
    "ana": "The water is in the house",
    "dee": "A tree is on the car",
    "eli": "My father can't breathe",
    "fay": "The roof is off",
    "gus": "We are in the attic",
    "hal": "I smell gas",
    "ida": "The wall has come down",
    "jon": "A wire is sparking",
    "kim": "My son is missing",
    "lou": "The boat has sunk",
    "max": "We can't get out",
    "ned": "The house is on fire",
}
WATCH_S = int(os.environ.get("WATCH", 100))
air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(
    gateway("hall", 0) + radio,
    gateway("hill", 1) + radio,
    channel("hall", "hill").replace("duty = 0.1", "duty = 0.01"),
)
appoint_desks({"maria": "hall", "tom": "hill"})
for who in [*CALLS, "ben"]:
    resident(who, "hall")
app("ben", "add", resident("cai", "hill"))
keep_apart(hall=["maria", "ben", *CALLS], hill=["tom", "cai"])
start_first("hall", "hill")
attach("maria", 0), attach("tom", 1), attach("cai", 2), attach("ben", 3)
assert send("ben", "cai", "Are you there?", "delivered", 120)
if not CONTROL:
    for letters in 3000, 2000, *[500] * 6:
        before = air.seconds
        assert send("ben", "cai", base64.b64encode(os.urandom(letters))[:letters].decode(), "saved")
        if not until(lambda: air.seconds > before + letters / 320, 90):
            break
        time.sleep(4)
    assert air.seconds > 22, air.seconds
for who, words in CALLS.items():
    app(who, "call", words), time.sleep(2)


def toms():
    return [words for words, _ in queue("tom")]


has_all = until(lambda: len(toms()) == len(CALLS) or time.sleep(3), WATCH_S)
problems = node_status(0)["problems"]
crossed = [send("ben", "cai", words, "delivered", 10, "--emergency") for words in list(CALLS.values())[:2]]
finish(
    has_all,
    "all twelve calls go on to Tom",
    f"after {WATCH_S} s Tom has {toms()}, and the hall's problems are {problems}; two of them as emergency texts then crossed: {crossed}",
)
