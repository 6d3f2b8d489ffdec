"""A video waits for Ana at her gateway. With no Wi-Fi she writes to her group, writes to Ben, who is in it, and then sends Ben an
emergency. Her text has a negative label, as a random one may. Right: Ben reads the text above the emergency.
(CONTROL: its label is positive.)"""

import os

from apps import app, lines, page, send
from nodes import start_node
from proxies import Wifi
from reports_rig import know, one_gateway, press, texts
from rig import CONTROL, finish, stop, until

HELP = "I am trapped in the car"
quay, cards = one_gateway("ana", "ben")
know("ana", cards, "ben"), know("ben", cards, "ana")
app("ana", "group", "make", "street", "ben")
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
assert "answer" in press(
    "ana", "send", contact="ben", label=7731 if CONTROL else -7731, content={"text": "On my way"}
)
assert send("ana", "ben", HELP, "waiting", 20, "--emergency")
wifi.is_up = True
assert until(lambda: len(texts("ben", "ana")) == 2, 90)
finish(
    texts("ben", "ana") == ["On my way", HELP],
    "Ben reads them in send order",
    f"he reads {texts('ben', 'ana')}",
)
