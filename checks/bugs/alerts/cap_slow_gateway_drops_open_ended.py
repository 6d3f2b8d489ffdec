"""The alerter's gateway is three days slow. She issues a notice that was sent 25 hours ago and has no `expires`, which lasts 24 hours
from its issue. Right: it is in force for Sam, whose clock and gateway are right. Needs libfaketime. (Control: no clock is slow.)"""

import re
import time

from apps import lines, page, resident
from clocks import wrong_clock
from nodes import node, node_status
from office import SOUTH, cap, in_force, info, two_shores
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
done = cap("boil-1", -1500, "Alert", [], re.sub("<expires>.*</expires>", "", info("Boil your water", SOUTH)))
assert done.returncode == 0, done.stderr
until(lambda: in_force("sam"), 20)
seen = [(it["wordings"][0]["text"], it["state"]) for it in lines("sam", "alert", "list")]
finish(
    in_force("sam"), "it is in force", f"the command gives {done.returncode, done.stderr}, and Sam has {seen}"
)
