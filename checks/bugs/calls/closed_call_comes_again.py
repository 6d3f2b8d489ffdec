"""A caller closes their app at "Saved", as the guide allows. Maria takes and closes the call, and later ends her shift. The call then comes to the next desk as a new one.
Right: no desk has it open. (Control: the caller's app stays open.)"""

import signal
import time

from apps import app, lines, page, resident
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, stop, until

region(
    gateway("hall", 0),
    gateway("hill", 1, x_km=9),
    gateway("quay", 2, x_km=1),
    link("hall", "hill"),
    link("hall", "quay"),
)
for name, home in (("maria", "hall"), ("tom", "hill")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
resident("ana", "quay")
node("hall"), node("hill"), node("quay")
assert until(lambda: all(map(node_status, range(3))), 10)
maria, _ = page("maria", 0), page("tom", 1)
time.sleep(4)
if CONTROL:
    page("ana", 2)
maria.send_signal(signal.SIGSTOP)  # The answer takes a second, as it would by radio.
app("ana", "call", "--until", "saved", "The water is in the house")
time.sleep(1), maria.send_signal(signal.SIGCONT)
call = until(lambda: lines("maria", "calls"), 20)[0]["id"]
app("maria", "mark", "taken", call), time.sleep(5), app("maria", "mark", "closed", call), time.sleep(25)
assert not lines("tom", "calls", "--all")
stop(maria)
until(lambda: lines("tom", "calls"), 120)
time.sleep(10)
calls = [
    (line["text"], line["call"]["stage"], line["call"]["may_be_elsewhere"]) for line in lines("tom", "calls")
]
finish(not calls, "the next desk has no open call", f"it has (words, stage, warned) {calls}")
