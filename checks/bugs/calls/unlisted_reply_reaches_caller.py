"""Bea has Ana's call, and loses her Wi-Fi. The operator lists Cat in her place, and publishes that. Bea, who can't know, replies, and her Wi-Fi comes back.
Right: Bob's desk has every line that Ana has been told. (CONTROL: Bea stays listed.)"""

import time

from apps import app, lines, resident, take_plan
from commands import status
from counties import Wifi, operator, run, start
from evacuation import BAY, WORDS, found_counties
from rig import CONTROL, finish, harbor, until

REPLY = "A boat is coming"

found_counties("bea", "bob"), start("quay", BAY, "bay")
wifi = Wifi("bea", BAY)
Wifi("ana", BAY), Wifi("bob", BAY), run("ana"), run("bea"), run("bob")
app("ana", "call", WORDS, "--until", "saved")
[call] = until(lambda: time.sleep(1) or lines("bea", "calls"), 30)
app("bea", "mark", "taken", call["id"]), time.sleep(3), wifi.join(None)
assert until(lambda: not status("bea")["gateway"], 60)
if not CONTROL:
    harbor("region", "desk", "bay.toml", "bea", resident("cat", "quay", "bay")), operator("bay", "sign")
    app("ana", "--region", "bay/region.plan", "publish"), take_plan("bob", of="bay"), time.sleep(20)
app("bea", "send", "--to", call["contact"], "--until", "waiting", REPLY)
wifi.join(BAY), time.sleep(30)
hers = [line.get("text") for talk in lines("ana", "list") for line in lines("ana", "list", talk["key"])]
his = [line.get("text") for line in lines("bob", "list", lines("bob", "calls")[0]["contact"])]
finish((REPLY in hers) == (REPLY in his), "both have the reply, or neither", f"Ana has {hers}, and Bob {his}")
