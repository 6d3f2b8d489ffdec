"""An alerter's laptop is five hours fast, and every other clock is right. While its gateway is off, it opens a CAP warning that has five hours and a minute left.
The gateway is back at once. Right: the warning is in force 80 s later. Needs libfaketime. (CONTROL: the gateway is up as the file is opened.)"""

import time

from apps import lines
from clocks import wrong_clock
from office import cap, county, in_force, start_gateway, undrawn_info
from regions import gateway
from rig import CONTROL, finish

FAST = wrong_clock("+5h")
county("quay", gateway("quay", 0))
if CONTROL:
    start_gateway("quay")
done = cap("first", -1, "Alert", [], undrawn_info("Leave now", 301), env=FAST)
if not CONTROL:
    start_gateway("quay")
lines("desk", "alert", "list", env=FAST)
first = in_force("nia")
time.sleep(80)
lines("desk", "alert", "list", env=FAST)
is_warned = in_force("nia")
seen = [(it["wordings"][0]["text"], it["state"]) for it in lines("nia", "alert", "list")]
finish(
    is_warned,
    "the warning is in force",
    f"Nia had {first}, and has {seen}; the command gave {done.returncode, done.stderr}",
)
