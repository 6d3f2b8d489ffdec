"""Bea, a dispatcher of Bay who is in Hill, takes Ana's call. Bob's app then starts in Bay, with nobody before it. Ana adds to her call, and the border is up.
Right: Bea, who holds the call, gets those words. She gets them only once she is back in Bay. (CONTROL: Bea is in Bay.)"""

import time

from apps import app, lines, resident
from counties_rig import Wifi, appoint, calls, run, start, status, take_plan, texts, treaty
from desks import stages
from regions import gateway, region
from rig import CONTROL, finish, until

WORDS = "My father can't breathe"

region(gateway("quay", 0), name="bay"), region(gateway("depot", 1), name="hill")
appoint("bea", "quay", "bay"), appoint("bob", "quay", "bay")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("bay", "bea", "bob"), resident("ana", "quay", "bay")
start("quay", 0, "bay"), start("depot", 1, "hill")
Wifi("ana", 0), Wifi("bob", 0), Wifi("bea", 0 if CONTROL else 1)
bea, _ = run("bea"), run("ana")
assert until(lambda: status("bea")["gateway"] and status("ana")["gateway"], 60)
time.sleep(3)
app("ana", "call", WORDS, "--until", "saved")
hers = until(lambda: time.sleep(1) or lines("bea", "calls"), 30)
for call in hers:
    app("bea", "mark", "taken", call["id"]), time.sleep(3)
run("bob")
assert until(lambda: calls("bob"), 30)
app("ana", "call", "We have moved to the roof", "--until", "saved")


def read():
    return [texts("bea", call["contact"]) for call in hers]


finish(
    until(lambda: time.sleep(2) or all(len(words) == 2 for words in read()), 90),
    "the call's holder has its later words",
    f"she has {read()}, and Ana sees {stages('ana')}",
)
