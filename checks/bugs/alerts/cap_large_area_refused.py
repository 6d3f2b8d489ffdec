"""A region has 150 gateways, of which one runs. A hurricane warning's polygon covers them all.
Right: the resident is warned. (CONTROL: the polygon covers the first row of ten.)"""

import os
import time

from rig import app, finish, gateway, harbor, lines, link, node, node_status, page, region, resident, until

COUNT = 150
NORTH = 44.01 if os.environ.get("CONTROL") else 45.0


def at(minutes):
    return time.strftime("%Y-%m-%dT%H:%M:%S-00:00", time.gmtime(time.time() + 60 * minutes))


def site(number):
    place = {"latitude": 44 + 0.03 * (number // 10), "longitude": -68 + 0.03 * (number % 10)}
    return gateway(f"g{number}", 10 * number, x_km=None, **place)


region(*map(site, range(COUNT)), *(link(f"g{number}", f"g{number + 1}") for number in range(COUNT - 1)))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "g0"))
time.sleep(1.1)
harbor("region", "sign", "cove.toml", "cove")
app("desk", "--region", "cove/region.plan", "card")
resident("nia", "g0")
node("g0")
assert until(lambda: node_status(0), 60)
page("nia", 1)
open("alert.xml", "w").write(
    '<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>storm-1</identifier><sender>office@example.org</sender>'
    f"<sent>{at(-1)}</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope><info><event>Hurricane</event>"
    f"<expires>{at(180)}</expires><headline>Leave now</headline><area><areaDesc>The county</areaDesc>"
    f"<polygon>43.9,-68.1 {NORTH},-68.1 {NORTH},-67.6 43.9,-67.6 43.9,-68.1</polygon></area></info></alert>"
)
done = app("desk", "alert", "cap", "alert.xml", must=False)
alerts = until(lambda: [it["state"] for it in lines("nia", "alert", "list") if it["is_here"]], 10)
finish(
    alerts == ["current"],
    "the resident is warned",
    f"she has {alerts}, and the command gives {done.returncode, done.stderr}",
)
