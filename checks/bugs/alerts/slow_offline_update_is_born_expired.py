"""An alerter's laptop is five hours slow, and every other clock is right. It issues an alert. Two hours later, while its gateway restarts, it updates that for one hour.
Right: the resident has the update in force. Needs libfaketime. (CONTROL: the gateway is up as it is updated.)"""

from apps import app, lines, resident, take_plan
from clocks import wrong_clock
from nodes import node_status
from regions import gateway
from rig import CONTROL, finish, harbor, spawn, stop, until

CLOCK = wrong_clock("+0")


def clock(offset):
    return {**CLOCK, "FAKETIME": offset}


def start_gateway(offset):
    quay = spawn("quay", "node", "cove/nodes/quay/node.toml", env=clock(offset))
    assert until(lambda: node_status(0), 60)
    return quay


def alerts(who, offset):
    return [(it["wordings"][0]["text"], it["state"]) for it in lines(who, "alert", "list", env=clock(offset))]


# The plan is two days old, as a newer one would show the laptop to be slow.
open("cove.toml", "w").write('name = "cove"\n' + gateway("quay", 0))
harbor("region", "keys", "cove.toml", "cove")
harbor("region", "sign", "cove.toml", "cove", env=clock("-3d"))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "quay"))
harbor("region", "sign", "cove.toml", "cove", env=clock("-2d"))
take_plan("desk")
resident("nia", "quay")
quay = start_gateway("+0")
[first] = lines("desk", "alert", "send", "Stay indoors", env=clock("-5h"))
assert alerts("nia", "+0") == [("Stay indoors", "current")]
stop(quay)
if CONTROL:
    start_gateway("+2h")
update = "alert", "send", "Leave now", "--hours", 1, "--update", first["thread"]
done = app("desk", *update, must=False, env=clock("-3h"))
if not CONTROL:
    start_gateway("+2h")
own = alerts("desk", "-3h")
is_warned = until(lambda: {("Leave now", "current"), ("Leave now", "unsure")} & set(alerts("nia", "+2h")), 10)
finish(
    is_warned,
    "the update is in force",
    f"the resident has {alerts('nia', '+2h')}, and the alerter {own}; the command gave {done.returncode, done.stderr}",
)
