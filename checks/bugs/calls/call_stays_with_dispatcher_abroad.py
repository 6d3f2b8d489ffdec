"""Bay has two desks. Bea, of the one nearest to Ana's home, has fled to a shelter in Hill, where her app runs unattended. Bob is on shift in
Bay. Ana calls with no gateway in reach, and then comes to the same shelter. Right: her call reaches Bob, as no call follows a dispatcher
abroad, and one that nobody touches goes on after a minute. (CONTROL: Bea's app is off.)"""

import time

from apps import app, resident, take_plan
from commands import status
from counties import Wifi, appoint, run, start, treaty
from desks import stages
from listings import calls
from regions import gateway, link, region
from rig import CONTROL, finish, stop, until

WORDS = "My father is still in the house"

(
    region(gateway("quay", 0), gateway("cape", 1), link("quay", "cape"), name="bay"),
    region(gateway("depot", 2), name="hill"),
)
appoint("bea", "cape", "bay"), appoint("bob", "quay", "bay")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bea", "bob", of="bay"), resident("ana", "cape", "bay")
start("quay", 0, "bay"), start("cape", 1, "bay"), start("depot", 2, "hill")
Wifi("bob", 0), Wifi("bea", 2), run("bob")
wifi, bea = Wifi("ana"), run("bea")
assert until(lambda: status("bea")["network"]["pace"] == "fast" and status("bob")["gateway"], 60)
time.sleep(5)
if CONTROL:
    stop(bea)
run("ana"), app("ana", "call", WORDS, "--until", "waiting")
wifi.join(2)
finish(
    until(lambda: time.sleep(2) or WORDS in calls("bob"), 300),
    "Bob has her call within 5 minutes",
    f"he has {calls('bob')}, and she sees {stages('ana')}",
)
