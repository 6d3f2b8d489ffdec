"""An alerter's laptop is five hours fast, and every other clock is right. It issues a CAP warning for two shores. While its gateway restarts, it opens an Update
that gives the north three more hours and the south eight. Right: the north stays warned, by the old words or the new. Needs libfaketime. (CONTROL: the gateway stays up.)"""

import time

from apps import lines
from clocks import wrong_clock
from office import cap, county, in_force, info, start_gateway
from regions import gateway
from rig import CONTROL, finish, stop, until

FAST = wrong_clock("+5h")
NORTH = "44.2,-68.1 44.4,-68.1 44.4,-67.9 44.2,-67.9 44.2,-68.1"
SOUTH = "43.9,-68.1 44.1,-68.1 44.1,-67.9 43.9,-67.9 43.9,-68.1"
county(
    "north",
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    '[[link]]\nname = "shore"\na = "north"\nb = "south"\ncarrier = "wifi"\nrate_bps = 10_000_000\n',
)


def issue(name, kind, sent, references, words):
    blocks = info(words + " in the north", NORTH, 180), info(words + " in the south", SOUTH, 480)
    return cap(name, sent, kind, references, *blocks, env=FAST)


north = start_gateway("north")
assert issue("first", "Alert", -10, [], "Flood watch").returncode == 0
assert until(lambda: in_force("nia"), 30)
if not CONTROL:
    stop(north)
done = issue("second", "Update", -5, [("first", -10)], "Leave now")
if not CONTROL:
    start_gateway("north")
lines("desk", "alert", "list", env=FAST)
time.sleep(3)
is_warned = in_force("nia")
seen = [(it["wordings"][0]["text"], it["state"], it["is_here"]) for it in lines("nia", "alert", "list")]
finish(
    is_warned, "the north stays warned", f"Nia has {seen}; the command gave {done.returncode, done.stderr}"
)
