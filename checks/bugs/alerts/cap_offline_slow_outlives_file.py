"""An alerter's laptop is five hours slow, and its gateway is restarting. It opens a CAP file that expired an hour ago, and the alert goes once the gateway
is back. Every other clock is right. Right: no resident has it in force. Needs libfaketime. (CONTROL: the gateway is up as the file is opened.)"""

import os
import time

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
SLOW = wrong_clock("-5h")


def at(minutes):
    return time.strftime("%Y-%m-%dT%H:%M:%S-00:00", time.gmtime(time.time() + 60 * minutes))


def start_gateway():
    node("quay")
    assert until(lambda: node_status(0), 60)
    assert until(lambda: all(lines(who, "status")[0]["gateway"] for who in ("desk", "nia")), 60)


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
    f"<sent>{at(-180)}</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope><info><event>Tsunami</event>"
    f"<expires>{at(-60)}</expires><headline>Leave now</headline><area><areaDesc>Shore</areaDesc></area></info></alert>"
)
done = app("desk", "alert", "cap", "alert.xml", must=False, env=SLOW)
if not CONTROL:
    start_gateway()


def hours_left():
    in_force = [it for it in lines("nia", "alert", "list") if it["state"] in ("current", "unsure")]
    return [(it["state"], round((it["expires_s"] - time.time()) / 3600, 1)) for it in in_force]


left = until(hours_left, 15)
finish(
    not left,
    "the expired file sounds nowhere",
    f"the resident has it with these hours left: {left}; the command gave {done.returncode, done.stderr}",
)
