"""An alerter's laptop is eight days slow, and its gateway is restarting. It opens a CAP file that has three hours left, and is told that the alert is kept and
must not be sent again. The gateway comes back. Every other clock is right. Right: the resident has the warning in force. Needs libfaketime.
(CONTROL: the gateway is up as the file is opened.)"""

import time

from apps import lines, page
from clocks import wrong_clock
from office import cap, county, start_gateway, undrawn_info
from regions import gateway
from rig import CONTROL, finish, until

SLOW = wrong_clock("-8d")


def issue():
    return cap("wave-1", -5, "Alert", [], undrawn_info("Leave now", 180), env=SLOW)


def states(who):
    return [it["state"] for it in lines(who, "alert", "list")]


county("quay", gateway("quay", 0), env=SLOW)
page("desk", 0, env=SLOW), page("nia", 1)
if CONTROL:
    start_gateway("quay", "desk", "nia")
done = issue()
if not CONTROL:
    start_gateway("quay", "desk", "nia")
sounds = until(lambda: {"current", "unsure"} & set(states("nia")), 15)
first = f"the resident has {states('nia')}, and the alerter {states('desk')}; the command gave {done.returncode, done.stderr}"
again = issue()
time.sleep(3)
finish(
    sounds,
    "the warning is in force",
    f"{first}; opened again it gives {again.returncode, again.stderr}, and the resident has {states('nia')}",
)
