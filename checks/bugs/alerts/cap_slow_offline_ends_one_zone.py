"""An alerter's laptop is ten minutes slow, and every other clock is right. While its gateway is off, it opens an Update that keeps the north's warning and raises the south's.
The south's block is effective from the file's `sent`. The gateway is back at once. Right: the south is still warned. Needs libfaketime. (CONTROL: the laptop's clock is right.)"""

from apps import lines, resident
from clocks import wrong_clock
from nodes import node
from office import at, cap, county, in_force, info, start_gateway
from regions import gateway, link
from rig import CONTROL, finish, stop, until

NORTH = "44.2,-68.1 44.4,-68.1 44.4,-67.9 44.2,-67.9 44.2,-68.1"
SOUTH = "43.9,-68.1 44.1,-68.1 44.1,-67.9 43.9,-67.9 43.9,-68.1"
SLOW = wrong_clock("+0" if CONTROL else "-10m")


def since(minutes: int) -> str:
    return f"<effective>{at(minutes)}</effective>"


county(
    "north",
    gateway("north", 0, x_km=None, latitude=44.3, longitude=-68.0),
    gateway("south", 1, x_km=None, latitude=44.0, longitude=-68.0),
    link("north", "south"),
)
resident("sam", "south")
gateways = [start_gateway("north"), node("south")]
watch = [info("Flood watch", zone, more=since(-60)) for zone in (NORTH, SOUTH)]
assert cap("first", -60, "Alert", [], *watch, env=SLOW).returncode == 0
assert until(lambda: in_force("sam"), 30)
for child in gateways:
    stop(child)
done = cap(
    "second", -1, "Update", [("first", -60)], watch[0], info("Leave now", SOUTH, more=since(-1)), env=SLOW
)
start_gateway("north"), node("south")
lines("desk", "alert", "list", env=SLOW)
is_told = until(lambda: any("Leave" in text for text in in_force("sam")), 20)
seen = [(it["wordings"][0]["text"], it["state"], it["is_here"]) for it in lines("sam", "alert", "list")]
finish(
    is_told or in_force("sam"),
    "the south is still warned",
    f"Sam has {seen}; the command gave {done.returncode, done.stderr}",
)
