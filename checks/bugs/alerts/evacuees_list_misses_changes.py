"""Ana of Bay has its alert, flees to Hill, and closes her app. Bay changes the alert five times, and she runs `alert list` a while
after each. Right: it has the latest words each time. (Control: she stays at home.)"""

import json
import time

from apps import app, lines, resident, take_plan
from commands import status
from counties import Wifi, run, start, treaty
from regions import gateway, region
from rig import CONTROL, finish, harbor, stop, until

BAY, HILL = 0, 1


def texts():
    return [it["wordings"][0]["text"] for it in lines("ana", "alert", "list")]


region(gateway("quay", BAY), name="bay"), region(gateway("depot", HILL), name="hill")
harbor("region", "alerter", "bay.toml", "Bay dispatch", resident("bea", "quay", "bay"))
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bea", of="bay"), resident("ana", "quay", "bay")
start("quay", BAY, "bay"), start("depot", HILL, "hill")
wifi, _ = Wifi("ana", BAY), Wifi("bea", BAY)
ana = run("ana")
thread = json.loads(app("bea", "alert", "send", "Go to the school").stdout)["thread"]
assert until(lambda: status("ana")["gateway"] and texts(), 60)
if not CONTROL:
    wifi.join(HILL)
    assert until(lambda: status("ana")["host"], 90)
stop(ana)
changes, listed = [f"Go to shelter {number}" for number in range(5)], []
for words in changes:
    app("bea", "alert", "send", words, "--update", thread)
    time.sleep(5)
    listed += texts()
finish(listed == changes, f"she reads {changes}", f"she reads {listed}")
