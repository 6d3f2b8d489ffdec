"""An alerter's laptop is five hours slow, and its gateway is restarting. It opens a CAP file that expired an hour ago, and the alert goes once the gateway
is back. Every other clock is right. Right: no resident has it in force. Needs libfaketime. (CONTROL: the gateway is up as the file is opened.)"""

import time

from apps import lines, page
from clocks import wrong_clock
from office import cap, county, start_gateway, undrawn_info
from regions import gateway
from rig import CONTROL, finish, until

SLOW = wrong_clock("-5h")
county("quay", gateway("quay", 0), env=SLOW)
page("desk", 0, env=SLOW), page("nia", 1)
if CONTROL:
    start_gateway("quay", "desk", "nia")
done = cap("wave-1", -180, "Alert", [], undrawn_info("Leave now", -60), env=SLOW)
if not CONTROL:
    start_gateway("quay", "desk", "nia")


def hours_left():
    in_force = [it for it in lines("nia", "alert", "list") if it["state"] in ("current", "unsure")]
    return [(it["state"], round((it["expires_s"] - time.time()) / 3600, 1)) for it in in_force]


left = until(hours_left, 15)
finish(
    not left,
    "the expired file sounds nowhere",
    f"the resident has it with these hours left: {left}; the command gave {done.returncode, done.stderr}",
)
