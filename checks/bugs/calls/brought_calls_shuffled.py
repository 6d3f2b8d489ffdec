"""With no gateway in reach, Ana calls for help, and adds to the call five times. Bay is dark. She reaches a gateway of Hill, which has a treaty, and her call is made there.
Hal's app shows it. His colleague Ida starts hers afterwards, and must read her words in the order in which she wrote them. (CONTROL: she writes them at Hill.)"""

import time

from apps import app, lines, resident, take_plan
from counties import Wifi, appoint, county, run, start, treaty
from listings import calls
from rig import CONTROL, finish, until

county("bay", "quay", 0), county("hill", "depot", 1)
appoint("bea", "quay", "bay"), appoint("hal", "depot", "hill"), appoint("ida", "depot", "hill")
treaty("bay", "hill", "--link", "quay", "depot")
take_plan("hal", of="hill"), take_plan("ida", of="hill")
resident("ana", "quay", "bay"), start("depot", 1, "hill")
wifi, _ = Wifi("ana"), Wifi("hal", 1)
run("hal")
if CONTROL:
    wifi.join(1), run("ana"), time.sleep(8)
words = [f"Word {i}" for i in range(6)]
for word in words:
    app("ana", "call", word, "--until", "waiting"), time.sleep(1)
if not CONTROL:
    wifi.join(1), run("ana")
assert until(lambda: calls("hal"), 40)
time.sleep(3)
Wifi("ida", 1), run("ida")
assert until(lambda: calls("ida"), 20)
time.sleep(2)
read = [it["text"] for it in lines("ida", "list", lines("ida", "calls")[0]["contact"])]
finish(read == words, "Ida reads her words in order", f"it reads {read}")
