"""An alerter's laptop is five hours slow, and every other clock is right. It issues a CAP warning. While its gateway restarts, it opens an Update that ends in an hour.
Right: the resident's alert ends in an hour. Needs libfaketime. (CONTROL: the gateway stays up.)"""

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
SLOW = wrong_clock("-5h")


def start_gateway():
    quay = node("quay")
    assert until(lambda: node_status(0), 60)
    assert until(lambda: all(lines(who, "status")[0]["gateway"] for who in ("desk", "nia")), 60)
    return quay


def issue(name, kind, sent, expires, references=""):
    open("alert.xml", "w").write(
        f'<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>{name}</identifier><sender>office@example.org</sender>'
        f"<sent>{at(sent)}</sent><status>Actual</status><msgType>{kind}</msgType><scope>Public</scope>{references}<info><event>Tsunami</event>"
        f"<expires>{at(expires)}</expires><headline>{name}</headline><area><areaDesc>Shore</areaDesc></area></info></alert>"
    )
    return app("desk", "alert", "cap", "alert.xml", must=False, env=SLOW)


def hours_left(words):
    alerts = [it for it in lines("nia", "alert", "list") if words in it["wordings"][0]["text"]]
    return [round((it["expires_s"] - time.time()) / 3600, 1) for it in alerts]


region(gateway("quay", 0))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "quay"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card", env=SLOW)
resident("nia", "quay")
page_of_desk, _ = page("desk", 0, env=SLOW), page("nia", 1)
quay = start_gateway()
assert issue("first", "Alert", -10, 180).returncode == 0
assert until(lambda: hours_left("first"), 30)
if not CONTROL:
    quay.terminate(), quay.wait()
    page_of_desk.terminate(), page_of_desk.wait()
    page("desk", 2, env=SLOW)
issue("second", "Update", -5, 60, f"<references>office@example.org,first,{at(-10)}</references>")
if not CONTROL:
    start_gateway()
left = until(lambda: hours_left("second"), 30)
finish(left and left[0] < 1.2, "it ends in an hour", f"it has these hours left: {left}")
