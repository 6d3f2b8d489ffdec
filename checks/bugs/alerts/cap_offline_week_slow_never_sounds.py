"""An alerter's laptop is eight days slow, and its gateway is restarting. It opens a CAP file that has three hours left, and is told that the alert is kept and
must not be sent again. The gateway comes back. Every other clock is right. Right: the resident has the warning in force. Needs libfaketime.
(CONTROL: the gateway is up as the file is opened.)"""

import os
import time

from office import at
from rig import (
    app,
    finish,
    gateway,
    harbor,
    lines,
    node,
    node_status,
    page,
    region,
    resident,
    until,
    wrong_clock,
)

CONTROL = os.environ.get("CONTROL")
SLOW = wrong_clock("-8d")


def start_gateway():
    node("quay")
    assert until(lambda: node_status(0), 60)
    assert until(lambda: all(lines(who, "status")[0]["gateway"] for who in ("desk", "nia")), 60)


def states(who):
    return [it["state"] for it in lines(who, "alert", "list")]


region(gateway("quay", 0))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "quay"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card", env=SLOW)
resident("nia", "quay")
page("desk", 0, env=SLOW), page("nia", 1)
if CONTROL:
    start_gateway()
open("alert.xml", "w").write(
    '<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>wave-1</identifier><sender>office@example.org</sender>'
    f"<sent>{at(-5)}</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope><info><event>Tsunami</event>"
    f"<expires>{at(180)}</expires><headline>Leave now</headline><area><areaDesc>Shore</areaDesc></area></info></alert>"
)
done = app("desk", "alert", "cap", "alert.xml", must=False, env=SLOW)
if not CONTROL:
    start_gateway()
sounds = until(lambda: {"current", "unsure"} & set(states("nia")), 15)
first = f"the resident has {states('nia')}, and the alerter {states('desk')}; the command gave {done.returncode, done.stderr}"
again = app("desk", "alert", "cap", "alert.xml", must=False, env=SLOW)
time.sleep(3)
finish(
    sounds,
    "the warning is in force",
    f"{first}; opened again it gives {again.returncode, again.stderr}, and the resident has {states('nia')}",
)
