"""While a gateway's radio hears nothing, one alerter issues six evacuation orders, and her colleague cancels each. All of that is on the other gateway's disk. The radio comes back.
Orders cross ahead of their cancellations, and sound as current alerts in the open app there. Right: none sounds. (Control: she cancels them herself.)"""

import json
import socket
import threading
import time

from apart import keep_apart
from apps import app, lines, resident, take_plan
from desks import attach
from nodes import node_counts, start_first
from office import appoint_alerter
from radios import Air
from regions import channel, gateway, modem, region, sign
from rig import BASE, CONTROL, finish, harbor, until

air, radio = Air(BASE + 12), modem(tcp=f"127.0.0.1:{BASE + 12}")
region(gateway("town", 0) + radio, gateway("isle", 1) + radio, channel("town", "isle"))
appoint_alerter("town")
harbor("region", "alerter", "cove.toml", "Night shift", resident("night", "town"))
sign(), take_plan("desk", "night"), resident("sam", "isle")
keep_apart(town=["desk", "night"], isle=["sam"])
start_first("town", "isle"), attach("sam", 0)
assert until(lambda: len(air.modems) == 2, 30)
sounded, silenced = {}, {}


def watch():
    """Follows the status that Sam's page would get."""
    link = socket.socket(socket.AF_UNIX)
    link.connect("sam/app.sock")
    for line in map(json.loads, link.makefile()):
        for alert in line["status"]["alerts"]:
            times = sounded if alert["is_news"] and alert["state"] == "current" else silenced
            times.setdefault(alert["wordings"][0]["text"], time.monotonic())


threading.Thread(target=watch, daemon=True).start()
time.sleep(10)
air.deaf = set(air.modems)
for zone in "ABCDEF":
    thread = lines("desk", "alert", "send", f"Leave zone {zone} now")[0]["thread"]
    app("desk" if CONTROL else "night", "alert", "cancel", thread)
time.sleep(60)
air.deaf = set()
live = [lambda i=i: node_counts(i)["bulletins"]["live_alerts"] for i in (0, 1)]
assert until(lambda: live[0]() == live[1]() or time.sleep(2), 420) or live[1]() >= 6
time.sleep(3)
spans = {text: round(silenced.get(text, time.monotonic()) - at, 1) for text, at in sounded.items()}
finish(
    not spans,
    "no alert sounds that was cancelled a minute before",
    f"these did, for so many seconds: {spans}",
)
