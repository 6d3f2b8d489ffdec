"""Bea, a dispatcher of Bay who is in Hill, is shown Ana's call while Bob is off. Bob starts, takes the call and closes it, and the border is up.
Right: it leaves Bea's list. It stays there as new, and her take then opens it again for everyone. (CONTROL: Bea is in Bay.)"""

import time

from apps import app, lines, resident
from counties_rig import Wifi, appoint, run, start, status, take_plan, treaty
from desks import queue, queue_with_holders, stages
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
run("bob")
his = until(lambda: lines("bob", "calls"), 30)[0]["id"]
app("bob", "mark", "taken", his), app("bob", "mark", "closed", his)
is_gone = until(lambda: time.sleep(2) or (WORDS, "shown") not in queue("bea"), 60)
before = queue("bea")
if not is_gone:
    app("bea", "mark", "taken", hers[0]["id"]), time.sleep(5)
finish(
    is_gone,
    "the closed call is not new for Bea",
    f"she has {before}; then Bob has {queue_with_holders('bob')}, and Ana sees {stages('ana')}",
)
