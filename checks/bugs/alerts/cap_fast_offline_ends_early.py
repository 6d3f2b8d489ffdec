"""An alerter's laptop is five hours fast, and every other clock is right. While its gateway is off, it opens a CAP warning that has five hours and a minute left.
The gateway is back at once. Right: the warning is in force 80 s later. Needs libfaketime. (CONTROL: the gateway is up as the file is opened.)"""

import os
import time

from office import at, in_force
from rig import app, finish, gateway, harbor, lines, node, node_status, region, resident, until, wrong_clock

CONTROL = os.environ.get("CONTROL")
FAST = wrong_clock("+5h")
region(gateway("quay", 0))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "quay"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card")
resident("nia", "quay")


def start_gateway():
    node("quay")
    assert until(lambda: node_status(0), 60)


if CONTROL:
    start_gateway()
open("alert.xml", "w").write(
    '<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>first</identifier><sender>office@example.org</sender>'
    f"<sent>{at(-1)}</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope><info><event>Tsunami</event>"
    f"<expires>{at(301)}</expires><headline>Leave now</headline><area><areaDesc>Shore</areaDesc></area></info></alert>"
)
done = app("desk", "alert", "cap", "alert.xml", must=False, env=FAST)
if not CONTROL:
    start_gateway()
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
