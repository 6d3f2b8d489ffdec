"""An alerter's laptop is five hours fast, and every other clock is right. It issues a CAP warning. While its gateway restarts, it opens an Update that has three hours left.
Right: the resident stays warned, by the old words or the new. Needs libfaketime. (CONTROL: the gateway stays up.)"""

import time

from apps import lines
from clocks import wrong_clock
from nodes import node_status
from office import cap, county, undrawn_info
from regions import gateway
from rig import CONTROL, finish, spawn, stop, until

CLOCK = wrong_clock("+0")


def clock(offset):
    return {**CLOCK, "FAKETIME": offset}


def start_gateway(offset):
    quay = spawn("quay", "node", "cove/nodes/quay/node.toml", env=clock(offset))
    assert until(lambda: node_status(0), 60)
    return quay


def alerts(who, offset):
    return [(it["wordings"][0]["text"], it["state"]) for it in lines(who, "alert", "list", env=clock(offset))]


county("quay", gateway("quay", 0))
quay = start_gateway("+0")


def issue(name, kind, sent, *references):
    return cap(name, sent, kind, references, undrawn_info(name, 180), env=clock("+5h"))


assert issue("first", "Alert", -10).returncode == 0
assert alerts("nia", "+0")[0][1] == "current"
if not CONTROL:
    stop(quay)
done = issue("second", "Update", -5, ("first", -10))
if not CONTROL:
    start_gateway("+0")
alerts("desk", "+5h")
time.sleep(3)
seen = alerts("nia", "+0")
finish(
    any(state in ("current", "unsure") for _, state in seen),
    "the resident stays warned",
    f"the resident has {seen}; the command gave {done.returncode, done.stderr}",
)
