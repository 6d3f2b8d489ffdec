"""The operator once signed a plan on a laptop whose year was one too high. She has put the clock right, and signed again. Later the desk issues an order
for one hour, with every clock right. The gateway is then off for two days.
Right: the order has expired, and doesn't sound for Nia. (CONTROL: the laptop's clock was always right.)"""

import time

from apps import app, lines, resident, take_plan
from clocks import wrong_clock
from nodes import node_status, start_node
from regions import gateway, region, sign
from rig import CONTROL, finish, harbor, spawn, stop, until

region(gateway("quay", 0))
harbor("region", "sign", "cove.toml", "cove", env=None if CONTROL else wrong_clock("+365d"))
harbor("region", "alerter", "cove.toml", "County", resident("desk", "quay"))
said = sign()
take_plan("desk"), resident("nia", "quay")
quay = start_node("quay", 0, 60)
app("desk", "alert", "send", "Leave your houses", "--hours", 1)
time.sleep(2), stop(quay)
later = wrong_clock("+2d")
spawn("quay", "node", "cove/nodes/quay/node.toml", env=later)
assert until(lambda: node_status(0), 60)
time.sleep(3)
found = [(it["state"], it["is_news"]) for it in lines("nia", "alert", "list", env=later)]
finish(
    all(state == "expired" for state, _ in found),
    "the order is not in force two days after its end",
    f"its state, and whether it sounds: {found}; `sign` said {said.stdout + said.stderr}",
)
