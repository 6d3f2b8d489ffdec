"""Olga's laptop is stolen, and issues a false order. The operator lists Olga's new card, signs and publishes, and sees that the order stays. So she does as alerts.md says:
`harbor region revoke NAME --alerter`, signs and publishes. Right: nodes drop all of that alerter's alerts, or a command says which key still holds. (CONTROL: no new card.)"""

import time

from apps import app, publish, resident, take_plan
from nodes import start_node
from office import in_force
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor

region(gateway("hall", 0))
harbor("region", "alerter", "cove.toml", "olga", resident("olga", "hall"))
sign(), take_plan("olga"), resident("ana", "hall"), start_node("hall", 0, 30)
app("olga", "alert", "send", "Leave your houses")
if not CONTROL:
    harbor("region", "alerter", "cove.toml", "olga", resident("laptop", "hall"))
    print(sign().stderr), publish("ana")
said = harbor("region", "revoke", "cove.toml", "olga", "--alerter").stdout + sign().stderr
publish("ana"), time.sleep(20)
sounding = in_force("ana")
finish(
    not sounding or "revoked_alerters" in said,
    "the revoked alerter's order is void",
    f"in force: {sounding}; the commands said {said}",
)
