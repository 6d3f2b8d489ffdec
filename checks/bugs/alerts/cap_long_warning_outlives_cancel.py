"""An alerter opens the Cancel of a warning that runs for 30 days, and then the warning, which is rightly refused. A feed offers the warning again on day 16.
Right: it is still refused. Needs libfaketime. (CONTROL: on day 13.)"""

import time

from apps import app, lines, resident
from clocks import wrong_clock
from nodes import node_status
from office import appoint_alerter, cap, placed_info
from regions import gateway, region
from rig import CONTROL, finish, spawn, until

CLOCK = wrong_clock("+0")
BOIL = placed_info("Boil your water", "Shore", "", expires=30 * 1440)

region(gateway("quay", 0))
appoint_alerter("quay")
resident("nia", "quay")
spawn("quay", "node", "cove/nodes/quay/node.toml", env={**CLOCK, "FAKETIME_DONT_FAKE_MONOTONIC": "0"})
assert until(lambda: node_status(0), 60)
cap("end", -5, "Cancel", [("boil", -9)], BOIL)
assert cap("boil", -9, "Alert", [], BOIL).returncode
wrong_clock("+13d" if CONTROL else "+16d")
time.sleep(6)
code = app("desk", "alert", "cap", "alert.xml", must=False, env=CLOCK).returncode
states = [it["state"] for it in lines("nia", "alert", "list", env=CLOCK)]
finish(
    code and not states,
    "the cancelled warning is refused",
    f"exit code {code}, and the resident has {states}",
)
