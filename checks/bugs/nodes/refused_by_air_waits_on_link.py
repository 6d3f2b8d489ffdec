"""The Wi-Fi link between the hall and the hill is cut, and a radio with 1% duty is left. The hill's store is full of texts for residents who are away,
so it refuses Ana's text of 1,500 letters for Ben. Then those residents collect their mail, the link is mended, Ben opens his app, and Ana writes again.
Right: he has both texts within a minute, as her app says that messages arrive in seconds. (CONTROL: the hill's store was never full.)"""

import base64
import os
import time

from apart import cables, keep_apart
from apps import app, friends, lines, resident, send
from desks import attach
from nodes import node_status, start_first
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish, until

WATCH_S = int(os.environ.get("WATCH", 60))


def junk(letters):
    return base64.b64encode(os.urandom(letters))[:letters].decode()


air, radio = Air(BASE + 14), modem(tcp=f"127.0.0.1:{BASE + 14}")
region(
    gateway("hall", 0) + radio,
    gateway("hill", 1, storage_mib=1) + radio,
    link("hall", "hill"),
    channel("hall", "hill").replace("duty = 0.1", "duty = 0.01"),
)
friends("hall", "hill")
WRITERS = [f"writer{n}" for n in range(6)]
AUNTS = [who + "s-aunt" for who in WRITERS]
for who, aunt in zip(WRITERS, AUNTS, strict=True):
    resident(who, "hill"), app(who, "add", resident(aunt, "hill"), "--name", "away")
keep_apart(hall=["ana"], hill=["ben", *WRITERS, *AUNTS])
set_up = cables("hall", "hill")
set_up(False)
start_first("hall", "hill")
attach("ana", 0)
for who in [] if CONTROL else WRITERS:
    for letters in 8000, 300:
        while send(who, "away", junk(letters), "saved", 5):
            pass
assert send("ana", "ben", junk(int(os.environ.get("LETTERS", 1500))), "saved")
time.sleep(60)
for aunt in AUNTS:
    lines(aunt, "list")
set_up(True)
assert until(lambda: node_status(0)["node"]["reachable_nodes"] == 2, 60)
attach("ben", 1)
assert send("ana", "ben", "Are you there?", "saved")
began = time.monotonic()


def shown():
    return [line for line in lines("ben", "list", "ana") if line["text"]]


has_both = until(lambda: len(shown()) == 2 or time.sleep(2), WATCH_S)
finish(
    has_both,
    "Ben gets both texts over the idle link",
    f"after {time.monotonic() - began:.0f} s he has {len(shown())}; Ana's app says {lines('ana', 'status')[0]['network']['text']!r}; "
    f"the hill holds {node_status(1)['node']['store']['live_bytes']} bytes, and the hall's problems are {node_status(0)['problems']}",
)
