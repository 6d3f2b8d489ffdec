"""Bay is flooded, and Ana shelters in Hill, which has a treaty with it. The shelter's Wi-Fi drops for a moment, just as she runs `call`.
Right: Hill's desk has her call when the Wi-Fi is back. (CONTROL: the Wi-Fi stays up.)"""

from apps import app, resident, take_plan
from commands import status
from counties import Wifi, appoint, run, start, treaty
from desks import stages
from listings import calls
from regions import gateway, region
from rig import CONTROL, finish, until

WORDS = "My father can't breathe"

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay"), appoint("hal", "depot", "hill")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("hal", of="hill"), resident("ana", "quay", "bay"), start("depot", 1, "hill")
wifi, _ = Wifi("ana", 1), Wifi("hal", 1)
run("hal"), run("ana")
assert until(lambda: status("ana")["host"], 60)
if not CONTROL:
    wifi.join(None)
    assert until(lambda: not status("ana")["gateway"], 60)
app("ana", "call", WORDS, "--until", "waiting")
wifi.join(1)
finish(
    until(lambda: WORDS in calls("hal"), 60),
    "Hill's desk has her call",
    f"it has {calls('hal')}, and she sees {stages('ana')}",
)
