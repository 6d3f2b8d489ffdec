"""Ana of Bay calls for help in Hill, which has a treaty with it, and Hill's desk shows the call. Her device then joins a gateway of Bay, and her app restarts.
Right: her open call is still listed. (CONTROL: no restart.)"""

import time

from apps import app, lines, resident, take_plan
from commands import status
from counties import Wifi, appoint, run, start, treaty
from listings import calls
from regions import gateway, region
from rig import CONTROL, finish, stop, until

WORDS = "My father can't breathe"

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay"), appoint("hal", "depot", "hill")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("hal", of="hill"), resident("ana", "quay", "bay")
start("depot", 1, "hill"), start("quay", 0, "bay")
wifi, _ = Wifi("ana", 1), Wifi("hal", 1)
_, hers = run("hal"), run("ana")
assert until(lambda: status("ana")["host"], 60)
app("ana", "call", WORDS)
assert WORDS in calls("hal")
wifi.join(0)
assert until(lambda: status("ana")["gateway"] == "quay", 60)
time.sleep(5)
if not CONTROL:
    stop(hers), run("ana")
    assert until(lambda: status("ana")["gateway"] == "quay", 60)
time.sleep(5)
visits = [it["name"] for it in status("ana")["visits"]]
said = [
    it["text"]
    for way in ([], ["--visit"])
    for talk in lines("ana", *way, "list")
    for it in lines("ana", *way, "list", talk["key"])
]
finish(
    visits or WORDS in said,
    "her open call or its visit is still listed",
    f"her visits are {visits}, and her lines {said}; the desk has it as {[it['call']['stage'] for it in lines('hal', 'calls')]}",
)
