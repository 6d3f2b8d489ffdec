"""A script gives the alerter's app each file of a CAP feed, again and again, as no file is issued twice. One has no `expires`, which CAP
allows. Two days after it was issued it sounds the siren again as a new alert. Needs libfaketime. (CONTROL: 30 hours pass, and not 50.)"""

import time

from apps import app, lines, page, resident
from clocks import wrong_clock
from nodes import node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, kill, spawn, until

region(gateway("hall", 0))
harbor("region", "alerter", "cove.toml", "County", resident("county", "hall"))
sign()
app("county", "--region", "cove/region.plan", "card"), resident("ana", "hall")
open("alert.xml", "w").write(
    '<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>dam-1</identifier><sender>office@example.org</sender>'
    f"<sent>{time.strftime('%Y-%m-%dT%H:%M:%S-00:00', time.gmtime())}</sent><status>Actual</status><msgType>Alert</msgType><scope>Public</scope>"
    "<info><category>Met</category><event>Flood</event><headline>The dam has failed, leave now</headline></info></alert>"
)
hall = node("hall")
[first] = lines("county", "alert", "cap", "alert.xml")
assert lines("ana", "alert", "list")
kill(hall)
env = wrong_clock("+30h" if CONTROL else "+50h")
(
    spawn("hall", "node", "cove/nodes/hall/node.toml", env=env),
    page("county", 0, env=env),
    page("ana", 1, env=env),
)
assert until(lambda: all(lines(who, "status")[0]["gateway"] for who in ("county", "ana")), 30)
app("county", "alert", "cap", "alert.xml", must=False)
new = until(
    lambda: [
        (a["thread"], a["state"]) for a in lines("ana", "alert", "list") if a["thread"] != first["thread"]
    ],
    10,
)
finish(not new, "the file is not issued again", f"after thread {first['thread']}, Ana has {new}")
