"""Ana calls with no gateway, and then comes to a shelter in Hill, which has a treaty. Her app gives the call to Hill's desk and to her own, where Bea takes it. Ana calls again, to
say that they have left. Right: Bea, who has the open call, gets those words. Only Hill's desk does. (CONTROL: she writes them in the call's thread.)"""

import time

from apps import app, lines, resident, take_plan
from counties import Wifi, appoint, county, run, start, treaty
from listings import calls
from rig import CONTROL, finish, until

county("bay", "quay", 0), county("hill", "depot", 1)
appoint("bea", "quay", "bay"), appoint("hal", "depot", "hill")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bea", of="bay"), take_plan("hal", of="hill"), resident("ana", "quay", "bay")
start("quay", 0, "bay"), start("depot", 1, "hill")
Wifi("bea", 0), Wifi("hal", 1), run("bea"), run("hal")
wifi = Wifi("ana")
run("ana")
app("ana", "call", "We are on the roof", "--at", "44.31,-68.01", "--until", "waiting")
wifi.join(1)
assert until(lambda: calls("bea") and calls("hal"), 60)
app("bea", "mark", "taken", lines("bea", "calls")[0]["id"]), time.sleep(3)
WORDS = "We have left the roof"
app("ana", *(["send", "--to", "Emergency call"] if CONTROL else ["call"]), WORDS)
finish(
    until(lambda: time.sleep(1) or WORDS in calls("bea"), 45),
    "Bea gets the later words of the call that she has",
    f"she has {calls('bea')}, and Hal {calls('hal')}",
)
