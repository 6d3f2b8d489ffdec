"""Bay is dark. Bea, its only dispatcher, works from a shelter in Hill, which has a treaty and no desk. Ana of Bay calls on the road, and comes to that shelter.
Right: a person gets the call, as under 0.5.0. Bea's app now declines it in silence, and it reaches nobody. (CONTROL: Bay's gateway is up, and Bea is there.)"""

import time

from apps import app, resident
from counties_rig import Wifi, appoint, calls, run, start, status, take_plan, treaty
from desks import stages
from nodes import node_counts
from regions import gateway, region
from rig import CONTROL, finish, until

WORDS = "My father can't breathe"

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bay", "bea"), resident("ana", "quay", "bay"), start("depot", 1, "hill")
if CONTROL:
    start("quay", 0, "bay")
wifi = Wifi("ana")
Wifi("bea", 0 if CONTROL else 1), run("bea"), run("ana")
assert until(lambda: status("bea")["gateway"], 60)
time.sleep(5)
app("ana", "call", WORDS, "--until", "waiting")
wifi.join(1)
has_it = until(lambda: time.sleep(2) or WORDS in calls("bea"), 90)
finish(
    has_it,
    "the only dispatcher, who is at the caller's gateway, has the call",
    f"she has {calls('bea')}; Ana sees {stages('ana')}; the gateway counts {node_counts(1)['counts']}",
)
