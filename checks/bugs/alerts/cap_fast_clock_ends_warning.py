"""The alerter's laptop is an hour fast, and its gateway's clock is right. It issues a CAP file that expires in 61 minutes, and an
unrelated one that an Update then extends to 45 minutes from now. Right: both warnings are in force 70 s later.
(CONTROL: its clock is right.)"""

import time

from apps import lines, page, resident
from clocks import wrong_clock
from nodes import node, node_status
from office import NORTH, cap, info, sirens, two_shores
from rig import CONTROL, finish, until

two_shores()
resident("nia", "north")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 10)
page("desk", 0, env=wrong_clock("+0" if CONTROL else "+1h")), page("nia", 1)
assert cap("gale-1", -5, "Alert", [], info("Flood warning", NORTH, 61)).returncode == 0
assert cap("fire-1", -5, "Alert", [], info("Fire warning", NORTH, 180)).returncode == 0
assert until(lambda: len(sirens("nia")) == 2, 30)
done = cap("fire-2", -1, "Update", [("fire-1", -5)], info("Fire: leave now", NORTH, 45))
time.sleep(70)
seen = [(it["wordings"][0]["text"], it["state"]) for it in lines("nia", "alert", "list")]
finish(
    len(sirens("nia")) == 2,
    "both are in force",
    f"the Update gives {done.returncode, done.stderr}, and the resident has {seen}",
)
