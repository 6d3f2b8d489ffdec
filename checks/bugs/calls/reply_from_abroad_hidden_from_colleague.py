"""Bea, a dispatcher of Bay who is in Hill, takes Ana's call, tells her that a boat is coming, and puts the call back. Bob starts in Bay, and the border is up.
Right: he reads what Ana has been told. He has the call without that reply. (CONTROL: Bea is in Bay.)"""

import time

from apps import app, lines, resident
from counties_rig import Wifi, appoint, run, start, status, take_plan, treaty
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
    app("bea", "mark", "taken", call["id"])
    app("bea", "send", "--to", call["contact"], "--until", "delivered", "A boat is coming")
    app("bea", "mark", "new", call["id"])
run("bob")
caller = until(lambda: lines("bob", "calls"), 30)[0]["contact"]


def read():
    return [it["text"] for it in lines("bob", "list", caller)]


finish(
    until(lambda: time.sleep(2) or len(read()) == 1 + len(hers), 60),
    "Bob has every reply",
    f"he reads {read()}",
)
