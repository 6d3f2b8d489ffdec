"""Ana calls for help and closes her app. A dispatcher replies twice, and those replies wait for her. Right: neither the watch nor the status counts
an emergency. (CONTROL: Ben then sends her one, which is counted.) Needs chromium."""

import re
import time

from apps import app, friends, lines, resident, send, take_plan
from desks import attach
from nodes import node_status, start_node
from regions import gateway, region, sign
from rig import BASE, CONTROL, finish, harbor, until
from watching import open_watch, tile

region(gateway("quay", 0))
harbor("region", "desk", "cove.toml", "maria", resident("maria", "quay")), sign(), take_plan("maria")
start_node("quay", 0, 60), friends("quay", "quay"), attach("maria", 0)
app("ana", "call", "--until", "saved", "--timeout-s", 20, "We are on the roof")
assert until(lambda: lines("maria", "calls"), 30)
call = lines("maria", "calls")[0]
for words in "A boat is coming", "Stay where you are":
    assert send("maria", call["contact"], words, "saved")
if CONTROL:
    assert send("ben", "ana", "Are you safe?", "saved", 20, "--emergency")
assert until(lambda: node_status(0)["node"]["waiting"][0] >= 2 + CONTROL, 30)
time.sleep(6)
watch = open_watch()
assert until(lambda: watch.js("document.querySelector('dt') !== null"), 60)
on_watch = tile(watch, "Emergencies waiting")
said = harbor("status", f"127.0.0.1:{BASE + 2}").stdout
in_status = int(re.findall(r"(\d+) of them emergencies", said)[0])
finish(
    (on_watch, in_status) == (CONTROL, CONTROL),
    "no reply is counted",
    f"the watch counts {on_watch}, and the status {in_status}",
)
