"""A video waits for Ana at her gateway. With no Wi-Fi she writes to her group, writes to Ben, who is in it, and then sends Ben an
emergency. Her weak Wi-Fi then comes back for 8 s at a time. Right: Ben has the emergency within three such spells, as an
emergency never waits for a photo. (CONTROL: no video waits for her.)"""

import os
import time

from apps import app, lines, page, send
from nodes import start_node
from proxies import Wifi
from reports_rig import know, one_gateway, press, texts
from rig import CONTROL, finish, stop, until

HELP = "I am trapped in the car"
quay, cards = one_gateway("ana", "ben")
know("ana", cards, "ben"), know("ben", cards, "ana")
app("ana", "group", "make", "street", "ben")
if not CONTROL:
    open("video.bin", "wb").write(os.urandom(6_000_000))
    app("ben", "send", "--to", "ana", "--file", "video.bin")
stop(quay)
wifi = Wifi("quay", 0)
wifi.is_up, wifi.bytes_per_s = False, 100_000
start_node("quay", 0, 60)
app("ben", "--gateway", f"127.0.0.1:{wifi.port}", "card")
page("ben", 1), page("ana", 0)


def is_attached(who):
    return bool(lines(who, "status")[0]["gateway"])


assert until(lambda: is_attached("ben"), 60)
assert send("ana", "street", "I am leaving now", "waiting")
assert "answer" in press("ana", "send", contact="ben", label=7731, content={"text": "On my way"})
assert send("ana", "ben", HELP, "waiting", 20, "--emergency")
spells = 0
while spells < 3 and HELP not in texts("ben", "ana"):
    wifi.is_up, spells = True, spells + 1
    assert until(lambda: is_attached("ana"), 90)
    until(lambda: HELP in texts("ben", "ana"), 8)
    wifi.is_up = False
    time.sleep(2)
finish(
    HELP in texts("ben", "ana"),
    "Ben has the emergency",
    f"after {spells} spells of Wi-Fi he reads {texts('ben', 'ana')}",
)
