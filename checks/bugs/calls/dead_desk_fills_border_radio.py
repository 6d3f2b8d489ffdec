"""Only a radio with 1% duty joins Bay's quay to Hill. Bay's cape, which has a desk and a link to Hill, is dead. Eight residents call the quay, where Bea is away for
a minute, and then takes, answers and closes the calls. Right: Ana's text to Hal in Hill crosses within a minute. (CONTROL: the cape has no desk.)"""

import re
import time

from apps import app, lines, resident, send, take_plan
from counties import Wifi, appoint, operator, run, start, treat
from radios import Air
from regions import channel, gateway, link, modem, region
from rig import BASE, CONTROL, finish

AIR = f"127.0.0.1:{BASE + 18}"
CALLERS = [f"caller{n}" for n in range(8)]
WORDS = "The water is in the house at {} Elm Street. We are four, upstairs, and my father can't walk"
air, radio = Air(BASE + 18), modem(tcp=AIR).replace('dialect = "kiss-ackmode"\n', "")
scarce = channel("quay", "isle").replace("duty = 0.1", "duty = 0.01") + 'modem = "kiss-ackmode"\n'
nodes = gateway("quay", 0) + radio, gateway("cape", 1), gateway("isle", 3, kind="radio") + radio
region(*nodes, link("quay", "cape"), scarce, name="bay"), region(gateway("depot", 2), name="hill")
appoint("bea", "quay", "bay"), CONTROL or appoint("bob", "cape", "bay")
treat("bay", "hill", "--share", "bay", "depot", "--link", "cape", "depot"), treat("hill", "bay")
text = open("hill.toml").read()
open("hill.toml", "w").write(re.sub(r'(device|tcp) = ".*"', f'tcp = "{AIR}"', text))
operator("hill", "sign"), treat("bay", "hill"), take_plan("bea", of="bay")
ana, hal = resident("ana", "quay", "bay"), resident("hal", "depot", "hill")
app("ana", "add", hal), app("hal", "add", ana)
for who in CALLERS:
    resident(who, "quay", "bay"), Wifi(who, 0)
start("quay", 0, "bay"), start("depot", 2, "hill"), start("isle", 3, "bay")
for who, i in ("bea", 0), ("ana", 0), ("hal", 2):
    Wifi(who, i), run(who)
assert send("ana", "hal", "Are you there?", "delivered", 90)
before = air.seconds
for n, who in enumerate(CALLERS):
    app(who, "call", WORDS.format(n))
time.sleep(75)
for call in lines("bea", "calls"):
    app("bea", "mark", "taken", call["id"])
    app("bea", "send", "--to", call["contact"], "--until", "saved", "A boat is coming. Stay upstairs")
    time.sleep(1), app("bea", "mark", "closed", call["id"])
time.sleep(30)
finish(
    send("ana", "hal", "We are safe at the quay", "delivered", 60),
    "Ana's text crosses within a minute",
    f"the air has had {air.seconds - before:.0f} s since the first call",
)
