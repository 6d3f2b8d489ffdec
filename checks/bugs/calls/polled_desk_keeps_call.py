"""A desk has no page open, and a script runs `harbor app calls` there every 20 s. Nobody marks or answers a call. The caller is told "shown", and the call never goes on.
Right: the next desk has it after a minute. (Control: the first desk's process keeps running, with no page open.)"""

import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, stop, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
for name, home in (("maria", "hall"), ("tom", "hill")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
take_plan("maria", "tom")
resident("ana", "hall")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 10)
page("tom", 0), page("ana", 1)
first = page("maria", 2)
time.sleep(3)
app("ana", "call", "The water is in the house")
assert lines("maria", "calls") and not lines("tom", "calls")
if not CONTROL:
    stop(first)
start = time.monotonic()
while time.monotonic() < start + 240 and not until(lambda: lines("tom", "calls"), 20):
    assert lines("maria", "calls")
finish(
    bool(lines("tom", "calls")),
    "the next desk has the call",
    f"after {time.monotonic() - start:.0f} s it has {[c['text'] for c in lines('tom', 'calls')]}",
)
