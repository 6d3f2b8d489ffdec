"""A gateway has come back from a power cut with its clock three days slow. The alerter, whose clock is right, opens a tsunami warning
that expired 30 hours ago. Right: nobody is warned, as the command says. Needs libfaketime. (Control: the gateway's clock is right.)"""

import time

from apps import lines, page, resident
from clocks import wrong_clock
from nodes import node, node_status
from office import NORTH, cap, in_force, info, two_shores
from rig import CONTROL, finish, spawn, until

two_shores()
resident("nia", "north"), resident("sam", "south")
(
    spawn("north", "node", "cove/nodes/north/node.toml", env=wrong_clock("+0" if CONTROL else "-3d")),
    node("south"),
)
assert until(lambda: node_status(0) and node_status(1), 60)
page("desk", 0), page("nia", 1), page("sam", 2)
assert until(lambda: all(lines(who, "status")[0]["gateway"] for who in ("desk", "nia", "sam")), 60)
time.sleep(5)
done = cap("wave-1", -2000, "Alert", [], info("Tsunami: leave now", NORTH, -1800))
time.sleep(3)
seen = [(it["wordings"][0]["text"], it["state"], it["is_news"]) for it in lines("nia", "alert", "list")]
finish(
    not in_force("nia"),
    "nobody is warned",
    f"the command gives {done.returncode, done.stderr}, and the resident has {seen}",
)
