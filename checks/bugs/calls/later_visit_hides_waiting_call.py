"""Ana of Bay visits Moor, and calls for help while its Wi-Fi is down. She tries a gateway of Hill, which has a treaty with Bay, and later
restarts her app, back on Moor's Wi-Fi. Right: the call that was kept goes to Moor's desk. (CONTROL: she doesn't try Hill's gateway.)"""

from apps import app, resident, take_plan
from commands import status
from counties import Wifi, appoint, run, start, treaty
from listings import calls
from regions import gateway, region
from rig import CONTROL, finish, stop, until

WORDS = "Our car is in the water"

(
    region(gateway("quay", 0), name="bay"),
    region(gateway("depot", 1), name="hill"),
    region(gateway("mill", 2), name="moor"),
)
treaty("bay", "hill", "--link", "quay", "depot")
appoint("max", "mill", "moor"), take_plan("max", of="moor"), resident("ana", "quay", "bay")
start("depot", 1, "hill"), start("mill", 2, "moor")
wifi, _ = Wifi("ana", 2), Wifi("max", 2)
hers, _ = run("ana"), run("max")
app("ana", "--visit", "card")
wifi.join(None)
assert until(lambda: not status("ana")["detour"], 60)
app("ana", "--visit", "call", WORDS, "--until", "waiting")
if not CONTROL:
    wifi.join(1)
    assert until(lambda: status("ana")["host"], 60)
stop(hers), wifi.join(2), run("ana")
finish(
    until(lambda: WORDS in calls("max"), 60),
    "Moor's desk has her call",
    f"it has {calls('max')}, and her visits are {[it['name'] for it in status('ana')['visits']]}",
)
