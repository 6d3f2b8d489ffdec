"""Ana's text waits at the quay for Ben, with a copy at the hall. The quay is destroyed, and a plan that revokes the hall reaches the
hill. The hall still runs. Right: Ben gets the text at the hill. (Control: the hall is not revoked.)"""

from apart import open_at, report, site, start_all
from apps import app, friends, lines, send
from listings import received
from regions import link, region
from rig import CONTROL, finish, harbor, kill, stop, until

names = ["quay", "hall", "hill"]
region(*(site(name, i) for i, name in enumerate(names)), link("quay", "hall"), link("hill", "hall"))
quay, _, _ = start_all(*names)
ana, _ = friends("quay", "quay")
phone = open_at(0, "ana")
assert send("ana", "ben", "We are at the school", "saved")
assert until(lambda: lines("ana", "list", "ben")[0]["machines"] == 2, 60)
stop(phone), kill(quay)
open_at(2, "ben")
if not CONTROL:
    harbor("region", "revoke", "cove.toml", "hall")
    harbor("region", "sign", "cove.toml", "cove", "--allow-unreachable")
    app("ben", "--region", "cove/region.plan", "publish")
    assert until(lambda: not any(it["up"] for it in report(2)["node"]["links"]), 40)
finish(until(lambda: received("ben", ana), 170), "Ben gets the text", f"he has {len(received('ben', ana))}")
