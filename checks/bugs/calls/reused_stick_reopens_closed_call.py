"""One stick serves an isle, and nobody deletes its files. It brings Ana's call to town, where Maria closes it. Her app sees that, and stays closed.
Fifteen days later the stick makes its usual trip, and the isle has nothing new. Omar is on shift.
Right: he has no open call. (CONTROL: that trip is made with an empty stick.)"""

import os
import time

from apps import app, lines, resident, take_plan
from clocks import later_clocks
from counties import Wifi, run, start
from desks import queue, stages
from islands import islands
from regions import gateway, sign
from rig import CONTROL, finish, harbor, stop

os.environ.update(later_clocks(0))
islands(gateway("town", 0), gateway("isle", 1))
for who in ["maria", "omar"]:
    harbor("region", "desk", "cove.toml", who, resident(who, "town"))
sign("--allow-unreachable"), take_plan("maria", "omar"), resident("ana", "isle")
start("town", 0, "cove"), start("isle", 1, "cove")
Wifi("maria", 0), Wifi("omar", 0), Wifi("ana", 1)
pages = [run("maria"), run("ana")]


def round_trip(stick):
    os.makedirs(stick, exist_ok=True)
    for source, to in [("isle", "town"), ("town", "isle")]:
        harbor("export", f"cove/nodes/{source}/node.toml", stick, "--to", to)
        harbor("import", f"cove/nodes/{to}/node.toml", stick), time.sleep(2)


app("ana", "call", "The roof is off", "--until", "saved")
round_trip("stick")
app("maria", "mark", "closed", lines("maria", "calls")[0]["id"])
round_trip("stick"), round_trip("stick")
assert stages("ana")[0][0] == "closed"
stop(*pages), later_clocks(15 * 24), time.sleep(12)
run("omar"), time.sleep(5)
assert not lines("omar", "calls")
round_trip("empty" if CONTROL else "stick"), time.sleep(10)
finish(not lines("omar", "calls"), "Omar has no open call", f"he has {queue('omar')}")
