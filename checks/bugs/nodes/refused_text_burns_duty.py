"""Three gateways share a radio channel with 1% duty, and nothing fails. The hill's small store has all the texts that it takes, for residents who are away.
Ana, at the hall, sends one text of 1,500 letters to Ben, who is one of them. Three minutes later Dee sends one as long to Cai, at the farm.
Right: Cai gets it, as the hall has had only two texts to send in this hour. (Control: Ana's text is for Cai too.)"""

import base64
import os
import time

from apart import keep_apart
from apps import app, lines, resident, send
from desks import attach
from nodes import node_status, start_first
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, until


def junk(letters):
    return base64.b64encode(os.urandom(letters))[:letters].decode()


air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(
    gateway("hall", 0) + radio,
    gateway("hill", 1, storage_mib=1) + radio,
    gateway("farm", 2) + radio,
    channel("hall", "hill", "farm").replace("duty = 0.1", "duty = 0.01"),
)
ben, cai, dee = resident("ben", "hill"), resident("cai", "farm"), resident("dee", "hall")
resident("ana", "hall")
WRITERS = [f"writer{n}" for n in range(6)]
for who in WRITERS:
    resident(who, "hill"), app(who, "add", resident(who + "s-aunt", "hill"), "--name", "away")
app("ana", "add", ben), app("ana", "add", cai), app("dee", "add", cai), app("cai", "add", dee)
keep_apart(hall=["ana", "dee"], hill=WRITERS, farm=["cai"])
start_first("hall", "hill", "farm")
attach("cai", 0)
for who in WRITERS:
    for letters in 8000, 300:
        while send(who, "away", junk(letters), "saved", 5):
            pass
assert send("ana", "cai" if CONTROL else "ben", junk(int(os.environ.get("LETTERS", 1500))), "saved")
time.sleep(int(os.environ.get("WAIT", 180)))
spent = air.seconds
assert send("dee", "cai", junk(1500), "saved")
has_it = until(lambda: lines("cai", "list", "dee") or time.sleep(2), 150)
finish(
    has_it,
    "Dee's text reaches Cai",
    f"after 150 s, shown={bool(has_it)}; Ana's one text had taken {spent:.0f} s of air; the hall's problems are {node_status(0)['problems']}",
)
