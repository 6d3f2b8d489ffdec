"""At Maria's desk only `follow Ben` runs, which prints no calls, so they go to the next desk. Somebody runs `calls` there once, and it
ends. Ana then calls. Right: she is not told that her call is on Maria's screen, and Tom's desk has it at once.
(Control: `calls` is not run.)"""

import os
import time

from apps import app, lines, page, resident, take_plan
from nodes import node, node_status
from regions import gateway, link, region, sign
from rig import CONTROL, finish, harbor, spawn, until

region(gateway("hall", 0), gateway("hill", 1), link("hall", "hill"))
for name, home in (("maria", "hall"), ("tom", "hill")):
    harbor("region", "desk", "cove.toml", name, resident(name, home))
sign()
take_plan("maria", "tom")
resident("ana", "hall")
app("maria", "add", resident("ben", "hall"), "--name", "Ben")
node("hall"), node("hill")
assert until(lambda: node_status(0) and node_status(1), 60)
page("tom", 1)
started = os.stat("maria").st_mtime_ns
spawn("follow", "app", "--folder", "maria", "follow", "Ben")
assert until(lambda: os.stat("maria").st_mtime_ns > started, 30)
time.sleep(5)
if not CONTROL:
    assert not lines("maria", "calls")
time.sleep(2)
began = time.monotonic()
call = lines("ana", "call", "The water is in the house", "--timeout-s", 40)[0]["call"]
assert until(lambda: lines("tom", "calls"), 120)
finish(
    call["by"] == ["tom"],
    "the call is shown by tom, whose app is the only one that shows calls",
    f"Ana is told {call['stage']} by {call['by']}, Maria's script has printed {open('follow.log').read()!r}, "
    f"and Tom has it after {time.monotonic() - began:.0f} s",
)
