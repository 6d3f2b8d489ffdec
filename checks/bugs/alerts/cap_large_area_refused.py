"""A region has 150 gateways, of which one runs. A hurricane warning's polygon covers them all.
Right: the resident is warned. (CONTROL: the polygon covers the first row of ten.)"""

import time

from apps import app, lines, page, resident
from nodes import start_node
from office import appoint_alerter
from regions import gateway, link, region
from rig import CONTROL, finish, until

COUNT = 150
NORTH = 44.01 if CONTROL else 45.0


def at(minutes):
    return time.strftime("%Y-%m-%dT%H:%M:%S-00:00", time.gmtime(time.time() + 60 * minutes))


def site(number):
    place = {"latitude": 44 + 0.03 * (number // 10), "longitude": -68 + 0.03 * (number % 10)}
    return gateway(f"g{number}", 10 * number, x_km=None, **place)


region(*map(site, range(COUNT)), *(link(f"g{number}", f"g{number + 1}") for number in range(COUNT - 1)))
appoint_alerter("g0")
resident("nia", "g0")
start_node("g0", 0, within_s=60)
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
