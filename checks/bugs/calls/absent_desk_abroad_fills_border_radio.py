"""Only a radio with 1% duty joins Bay's quay to Hill. Bob, a dispatcher of the quay, was last at Hill's shelter, and his app is off. Eight residents call the quay, where
Bea takes, answers and closes each call. Right: Ana's text to Hal in Hill crosses within a minute. (CONTROL: Bob was last in Bay.)"""

import re
import time

from apps import app, lines, resident, send, take_plan
from commands import status
from counties import Wifi, appoint, operator, run, start, treat
from nodes import node_counts
from radios import Air
from regions import channel, gateway, modem, region
from rig import BASE, CONTROL, finish, stop, until

AIR = f"127.0.0.1:{BASE + 18}"
CALLERS = [f"caller{n}" for n in range(8)]
WORDS = "The water is in the house at {} Elm Street. We are four, upstairs, and my father can't walk"
air, radio = Air(BASE + 18), modem(tcp=AIR).replace('dialect = "kiss-ackmode"\n', "")
scarce = channel("quay", "isle").replace("duty = 0.1", "duty = 0.01") + 'modem = "kiss-ackmode"\n'
region(gateway("quay", 0) + radio, gateway("isle", 3, kind="radio") + radio, scarce, name="bay")
region(gateway("depot", 2), name="hill")
appoint("bea", "quay", "bay"), appoint("bob", "quay", "bay")
treat("bay", "hill", "--share", "bay", "depot"), treat("hill", "bay")
text = open("hill.toml").read()
open("hill.toml", "w").write(re.sub(r'(device|tcp) = ".*"', f'tcp = "{AIR}"', text))
operator("hill", "sign"), treat("bay", "hill"), take_plan("bea", "bob", of="bay")
ana, hal = resident("ana", "quay", "bay"), resident("hal", "depot", "hill")
app("ana", "add", hal), app("hal", "add", ana)
for who in CALLERS:
    resident(who, "quay", "bay"), Wifi(who, 0)
start("quay", 0, "bay"), start("depot", 2, "hill"), start("isle", 3, "bay")
for who, i in ("bea", 0), ("ana", 0), ("hal", 2):
    Wifi(who, i), run(who)
Wifi("bob", 0 if CONTROL else 2)
bob = run("bob")
assert until(lambda: status("bob")["gateway"], 60)
assert send("ana", "hal", "Are you there?", "delivered", 90)
time.sleep(20), stop(bob)
before = air.seconds
for n, who in enumerate(CALLERS):
    app(who, "call", WORDS.format(n))
queue = lines("bea", "calls")
for call in queue:
    app("bea", "mark", "taken", call["id"]), time.sleep(2)
for call in queue:
    (
        app("bea", "send", "--to", call["contact"], "--until", "saved", "A boat is coming. Stay upstairs"),
        time.sleep(2),
    )
for call in queue:
    app("bea", "mark", "closed", call["id"]), time.sleep(2)
time.sleep(20)
finish(
    send("ana", "hal", "We are safe at the quay", "delivered", 60),
    "Ana's text crosses within a minute",
    f"the air has had {air.seconds - before:.0f} s since the first call, and the quay counts {node_counts(0)['counts']}",
)
