"""The alerter's laptop is three hours slow, and its gateway's clock is right. It opens a CAP file that expired two hours ago.
Right: nobody is warned. (CONTROL: its clock is right.)"""

import time

from apps import page, resident
from clocks import wrong_clock
from nodes import node, node_status
from office import NORTH, cap, info, sirens, two_shores
from rig import CONTROL, finish, until

two_shores()
resident("nia", "north")
node("north"), node("south")
assert until(lambda: node_status(0) and node_status(1), 10)
page("desk", 0, env=wrong_clock("+0" if CONTROL else "-3h")), page("nia", 1)
done = cap("gale-1", -240, "Alert", [], info("Tsunami: leave now", NORTH, -120))
time.sleep(3)
finish(
    not sirens("nia"),
    "nobody is warned",
    f"the command gives {done.returncode, done.stderr}, and the resident has {sirens('nia')}",
)
